# A server tells of its stalls in etcd

## Problem

A server that is stopped for 2 s of every 2.1 should lose its tablets within 30 s. The detector of [881](881-a-server-that-keeps-stalling.md) fired in none of six trials of the promise check.
It needed four reports in 16 s. But each poll timed out within a stall and closed its connection, so a report needed a new connection and a call within 100 ms, among those of all the clients.

## Options

- **Polls that are never given up.** A silent server would have several open, each with stale advice, and nothing would tie their success to the lease's. Not built.
- **The server gives up its lease by itself.** It cannot know that the others are steady. Not built.
- **The server judges itself, and puts the verdict in etcd under its lease.** That is one small call, on the connection that renews the lease. So either the master hears, or the lease runs out.

## Choice

The last. The thresholds are as before. The master only counts the unsteady, to see whether the cause is shared, and fences. It keeps no history, so a new leader knows what the last one did.
`Report.Stalled` and the master's detector are gone. `tern bench fleet --disturb stall-server` measures this under load.

The other timers with "stall" in their names stay, since none watches a table server: the log's and the uploads' watch storage nodes, and the gateway's guards the promise about cancelled writes.
`storerpc.Priority` rations a full disk's reserve, and `wal.Urgency` how long a record waits to share a sync. Classes of work replace neither.

## Wrong guess

That the old detector never fired under load. In one run of that benchmark, without TLS, it fired after 10.7 s. So the cause of its failures in the promise check, which has TLS, is reasoned and not shown.

## Tests

`TestWhichServersAreStalling` is now two tests with the same cases: `tabletserver.TestWhichStallsAreTooMany` and `servermgr.TestStallsOfManyServersHaveASharedCause`.
