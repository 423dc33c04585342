# Writers hear where a dead server's tablets have gone

## Problem

A dead server has tablets in every page of the catalog. So after a death each writer read all of it, although [811](811-look-ups-in-bulk.md) had made that cheap for a page.
Counted for 2,000 writers and 1.2 million tablets, one round is 147 look-ups of about 55 KB for each, on as many new connections: 294,000 connections and 16 GB. A writer made a round with every attempt until the tablets were back.
Relays announce moves, but keep only the last 500.

## Options

| option | bytes for one writer, after a zone | |
| --- | --- | --- |
| Look up by key | 10 KB a batch | Not built. Every batch would need look-ups for an hour, at 130 servers. |
| Relays announce all moves | 6 MB or more | Not built. A zone's loss cuts the groups anew, and a new relay has no history. |
| The master writes them to etcd | | Not built. All 600 servers would be sent them just when etcd is slowest. |
| **The master notes each run that it has dealt as a range, and relays pass those on.** | 200 KB | A zone makes about 3,000, and a cold start 9,000. |

## Choice

The last: package `reassigned`.

- A range is told when its worker serves it. Told at the dealing, it would have 2,000 writers repeat a third of their rows at the workers throughout the replay.
- Until then a writer looks up none of that server's tablets. It does if the relay cannot hear the leader, or if nothing has come for 2.5 to 22 s.
- A range is applied to a tablet when a row next needs it. To go through 1.2 million entries for each answer would take the writers' cores for seconds.
- After a cold start the old addresses have new tablets. So such a range applies only to what was known before it was dealt.
- Recoveries of over 8,192 tablets no longer announce each one, which had added up to 48 KB to every answer of every relay.

In `sim.TestAWideWriterFollowsARecoveryWithoutTheCatalog`, whose recovery takes 3 s, a write made 11 or 12 look-ups, and now makes none.

## The writers' own waits

A simulation had 66 servers, 10,000 tablets and 12 writers, whose relays told them that there were 2,000. Its cores are free, so it shows only timers. A tenth to a half of the writers came back 1.5 s after the others, or twice that:

| cause | now |
| --- | --- |
| A relay ended a writer's wait for readings at any change of the roster, and the writer's next question was put off. | Only a change of its own group does. |
| The first question that waits was paced like a repeat. | It is not. |
| A listing of the groups caught only the first of several deaths. | The next follows in a quarter of the time, and a question that was put off is made when it is due. |
| A share in doubt went to its dead owner, and waited for the dial. | It is unknown at once, if the owner left the groups while no relay reached it. |
| Each new owner refuses a first share for its old terms, and the pause had grown to 500 ms. | That refusal resets the pause. |

These were changed together. Seconds from the fault until the last writer was back, if one took over a second, in separate runs:

| | tablets back | before | with reassignments | and three of the five |
| --- | --- | --- | --- | --- |
| 3 servers lose power | 1.3 | 2.2, 3.6, 3.7 | 2.0, 3.1, 2.2 | 2.0, 2.0, 2.5, 2.7 |
| 22 and the leader are killed | 0.4 | 1.9, 2.0, 2.4 | 2.3, none, none | none in four |
| they lose power | 2.5 | 3.0, 3.1, 4.4 | 4.1, 4.3, 4.4 | 2.9, 3.8, 3.9, 3.7 |

The second row of causes and the last were found in those runs' stragglers, and were not timed again.

## Cost

A look-up by a client that uses relays is preceded by one small call, at most four times a second, and more often during a recovery. Such a client's single write waits for a worker's whole share, where it waited for its own tablet.
A share whose owner was fenced but still runs may now be unknown, where that owner could have told.

## Wrong guesses

- That one machine would show a gain in time. With 24 servers, 96,000 tablets and 64 writers on five cores, a zone's look-ups fell from 6,393 to 2,620, and the worst batch took 9.7 s and 10.3. The replay had the cores.
- That each relay could number its own copy. A writer asks whichever relay has last given it readings, and so fetched the whole list again and again. No test had two groups.
  The run in [1796](1796-where-a-large-recovery-spends-its-time.md) had that fault, and it probably made most of the bytes that its writers took during the replay. All copies now have the leader's numbers.
- That only servers which stay away matter. That run's writers collapsed after its cold start.
