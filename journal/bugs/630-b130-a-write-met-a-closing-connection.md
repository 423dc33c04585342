# B130: a write met a stopping server's closing connection

## How it showed

`sim.TestNothingWaitsLongForARestartedServer` failed in one run of 800 ([B129](629-b129-a-stopping-receiver-delays-a-move.md)). A batch got "unexpected EOF" from a server that had been told to stop, and ended as unknown after a second.
With that run's seed, 589497274435, two series of repeats each met it again in under 200 runs.

## Cause

The server had handed over its tablets, said so for half a second (`farewell`), and then closed its connections. The client had not used one small tablet in that time, so it still had the old owner.
Its write crossed the close. The server never read it, but the client could not know that, and so waited the attempt out. A longer `farewell` would only move that moment.

## Fix

A server that has handed over all its tablets ends each connection with a goodbye (`rpc.Server.Emptied`). That frame already meant that the node has not acted on the call that it was waiting for.
Its kind is `Unreachable`, so the client looks the tablet up and sends the write again, as after a refused dial.

A client's call whose handler has begun is answered first, if it succeeds or is refused for now. Streams, the calls of nodes and other errors are broken off as before, since the stop has cancelled their handlers.
Crashes, servers that exit with tablets, masters and storage nodes close their connections as before.

The outcome is still unknown if the goodbye is lost, if the stopping server relays the call, or, without TLS, if it had yet to accept the connection. P45 keeps its exception for those.

## Test

`sim.TestBugAWriteMeetsAStoppingServersClosingConnection` failed 10 times of 10 without the fix, and passed 50 times of 50 with it.
`rpc.TestBugAnEmptiedNodeClosesWithoutAGoodbye` checks which calls are answered, and `rpc.TestACallThatCrossesAGoodbyeIsRefused` uses TCP.
The first test is unchanged, and passed 300 times of 300 with its seed.

The simulated network had to change: a read deadline now also ends a read that is already waiting, as with a real socket.

## Cost

A server's exit takes up to 0.25 s longer if a handler is slow to end, or a caller does not read. The protocol has nothing new. Speed: not measured.

## Second review

Nothing broke. Real processes were stopped 20 times in each run, and paused for 0.45 s near the end, so that calls piled up and raced with the exit.
Meanwhile 120 clients, half of them built from 7b6468c, made increments and checked each result. None was applied twice, or applied though refused.

| unknown outcomes in a run | 08f3583 | with the fix |
| --- | --- | --- |
| TLS | 104 | 0 |
| no TLS | 83 | 11, 1 and 1 |

The 11 were resets. That fits connections that the server had yet to accept, but was not traced. In the last run 40,632 increments also went through the three gateways, with no wrong result.
In the simulation, 50 runs of increments and conditional writes, with three stops and delayed messages, had no wrong result either.

`sim.TestNothingWaitsLongForARestartedServer` passed 1,185 times of 1,185 with random seeds. The new scenario passed 60 times, and 10 with `-race`, and failed 3 times of 3 without the fix. The tests of `rpc` passed 300 times with `-race`.
By reading, only a table server's own port says goodbye, and a server that is leaving opens no tablet.
