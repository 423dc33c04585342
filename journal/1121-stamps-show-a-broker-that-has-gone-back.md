# Stamps show a broker that has gone back

## Problem

A killed broker returns with the queue that it last saved. The trail knew such messages for 40 minutes of work, and only by their packet IDs ([B427](bugs/2427-b427-a-queue-older-than-the-trail.md)).
It was argued that no system can do better. MQTT obliges a receiver to take a packet that follows its acknowledgement as new, so an old draft and one that is sent anew are the same bytes.
A counter that is published through the broker could show the rollback, but needs the right to publish. And nothing shows where the old queue ends.
This entry is an attempt to refute that, by someone who did not write it.

## Options

| idea | result |
| --- | --- |
| Never replace a cell | It ends corrections, and still brings deleted readings back. |
| The Message Expiry Interval, which a broker counts down | Only publishers can set it. |
| `$SYS/broker/uptime`, or the Session Present flag | They show a restart, and not a rollback. |
| QoS 2 | Its state is in the saved queue, and goes back with it. |
| A longer trail | A week of 1,000 messages a second is 4.8 GB, which is read at each connection. |
| A gap in the packet IDs | They have 16 bits, and need not count up. |
| The Subscription Identifier | It works. A subscriber chooses it, may change it by subscribing again, and gets it back with each message. |

With mosquitto 2.0.11, a subscriber used the identifier 2, and left. A draft was queued, and the broker restarted. The subscriber returned with 3, and got the draft and its correction. The broker was killed, and the subscriber returned with 4:

| message | packet ID | identifier |
| --- | --- | --- |
| the draft, at first | 3 | 2 |
| its correction | 4 | 3 |
| after the kill: the draft | 3 | 2 |
| one published before the subscriber's return | 4 | 2 |
| one published after it | 5 | 4 |

So **two claims are wrong**. A 2 after a 3 shows the rollback, at any age and with no right to publish, and the first 4 shows where the doubt ends.
**One stands.** The old draft and the message that was published before the return differ in nothing, so no bridge can write just the right ones. But it can set both aside, and give no wrong answer.

How to use it:

| rule | why not |
| --- | --- |
| Count the identifiers up, and store the highest | One name may be in use at several brokers, even at one address. One's honest backlog would look old beside another's count. |
| Set aside all that has a spent identifier | After each power cut of a broker with default settings, all that was published before the bridge's return would be letters. |
| Put the identifier in the footprint, in place of the packet ID | A device that sends a value again just after a reconnection would get a letter, with no fault of the broker's. |

## Choice

The identifier is a random **stamp**, new at each connection and every 5 minutes. A stamp is spent when a message with the current one follows it on the same connection, which is sure to be the same broker.
If a spent stamp returns while the trail still has its messages, those are looked for by their contents alone. If the trail has them no more, each is compared with the table, and set aside if that lacks it.

It costs 266 lines, less 50, and a row for each stamp that had messages: up to 105,000 a year. Nothing was timed.

What is left is a limit. An old queue is written again if its stamp is not spent and the trail does not have it. That needs a broker that gives no identifiers, or a rollback to a stamp that no later message followed on its connection.
It also needs a broker that does not count its packet IDs up, or a queue older than the trail. Such a draft is the same packet as a new one after an ordinary reconnection, which must be written.
`ingest.TestAnOldQueueThatNothingShowsToBeOldIsWrittenAgain` asserts that outcome. Only mosquitto was tried.

## Wrong guesses

That a subscriber can put nothing into its own queue.
