# The storage nodes' uptimes narrow B167, and do not end it

## Problem

[B167](bugs/667-b167-a-short-pause-shortens-a-cells-life.md) is to end with no cost for each row, no new wait in everyday events, and no later expiry while the clocks are right.

## Options

- **Stamp only if the server has been in touch with another machine lately.** A paused server measures "lately" by the clock that stood still. Only an answer that comes after the request can show the pause.
- **Let expiry wait for every silence, whatever the age limit.** Cells would expire late after each failover, and after each death of a server.
- **Record the pause as a step once it is found.** With a limit shorter than the pause, the cutoff may have passed the timestamp by then. To move it back would revive cells.
- **Send the storage node's uptime with each answer to an append.** This was built: [the patch](703-storage-nodes-uptimes-do-not-end-b167.patch), which has its tests.
  The server keeps a bound on each machine's lead over its own uptime. If an answer exceeds that by 2 s, the writes in flight get an unknown outcome,
  and timestamps go forward by the missed time until a leader is heard. The run count does not, so a wrong uptime expires nothing.

These ran in the simulation, once each, with no master. The pause is 20 s. Except in the first row and the last, the limit is a minute and the servers then die.

| case | without the patch | with it |
| --- | --- | --- |
| Only the servers are paused, and the limit is 15 s. | lost early | kept |
| Only the servers are paused, and the client repeats its write. | lost early | kept |
| The same, but the client does not repeat it. | lost early | The outcome is unknown. The cell is read, and then lost early. |
| The storage nodes are paused too, and the masters' machines are not. | lost early | acknowledged, and lost early |
| The storage nodes reboot during the pause. | lost early | acknowledged, and lost early |
| Nothing is paused, and one storage node's uptime leaps by a day. | right | A cell is stamped a day ahead. |

With the patch, 51 of the simulation's tests of time passed, the expected failure among them. The two oracles failed in 6 of their 18 schedules, each at a write whose outcome had become unknown.
Nothing else was run, and its cost was not measured.

## Choice

None: the bug stays open, and the patch is not applied. It makes the expected failure pass while acknowledged cells still expire early, and it adds a wrong timestamp.

What a next attempt needs is only reasoned:

- **Two machines must show the pause** before timestamps move.
- **A storage node that is new to the server, or has rebooted, shows nothing.** The server must then hear the time from elsewhere before it acknowledges, and that must not delay each new segment.
- **The bounds must be renewed while a server is idle.** The allowance for drift grows by 17 s a day.
- **Two cases may be limits,** and nobody has yet tried to refute either.
  A server that was paused along with its storage nodes sees what it would have seen with no pause. The leader sees what it would if they were cut off, and must then expire on time.
  To tell them apart, each write would have to wait for a further machine.
  And the write that reveals a pause is already stored. To the storage node it looks like one that was delayed on its way.

## Wrong guess

That the storage nodes' uptimes always tell the two executions apart, as [793](793-the-check-of-time.md) has it. They do only if those machines ran through the pause, and the server knew them before it.
