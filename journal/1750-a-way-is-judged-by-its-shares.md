# A way is judged by its shares

## Problem

A writer took a relay for good if its readings were prompt. Readings are small, cross each link once and wait for no log. So they stayed prompt while nearly all shares ran out:
with slow logs ([B1271](bugs/3271-b1271-slow-logs-starved-relayed-writes.md)) or a slow relay ([B1272](bugs/3272-b1272-a-slow-relay-stalled-its-group.md)).
The writer never left. It must still not leave for one stall, since a crowd that connects to all owners prolongs any fault ([943](943-two-thousand-writers-and-one-slow-machine.md)).

## Options

Only the last was built. The others were reasoned about.

| option | why not |
| --- | --- |
| A relay sends the next delivery while an owner waits for its log | It cures only slow logs. An owner that dies would leave several deliveries in doubt, unless it first gave a sign of life. |
| Shares earn longer terms, as direct attempts do | A write that is cancelled waits its share out, and owners, relays and the wait for a silent relay all count on the 500 ms. |
| Readings must be quicker | A client that is 200 ms away would have no relay. |
| The master takes slow servers out of the groups | It does not see a delay of 85 ms, nor a writer's own link. |
| Each write goes direct after its own patience, whatever has turned it back | Every write would wait 5 s, and one with a shorter deadline would never get there. |
| Any share that gets through ends the trouble | With slow logs, 3 to 8% of the batches did. |
| **Count each owner's shares that are too slow, against those that are not** | |

## Choice

`client/slowness.go`. A share is too slow if it runs out or has no answer, at least 250 ms after it was sent. Only the choice of a way changes: names, terms and copies are as they were.

- The owner's shares then avoid that relay for a second, if another reaches the owner. Only the latest is avoided, so no share lacks a way because of this.
- A spell begins, and lasts until as many shares have got through, or until there has been no trouble for 5 s. If it outlasts the writer's patience, the owner's shares go direct for 10 s.
- Either bypass lasts four times as long if it is soon needed again, up to a minute.

A calm writer takes no further lock and makes no further call. The tests of crowds pass unchanged.

## Wrong guesses

- That the patience of a lone writer is 5 s. A relay counts connections, and slow calls need many. On real processes one client soon passed for 368 writers, waited 14 s, and lost a fifth of a run's batches.
  The first simulated test did not show it. A spell now keeps the patience that it began with. Idle connections last 30 s, so a second spell within that time still waits longer.
