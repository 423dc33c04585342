# The check of the release on many machines

## The question

Written before the machines were started.

Does the release keep every acknowledged row, answer rightly and keep its limits of time for half an hour at 2 million readings a second, through relays and on real disks, while processes, machines and zones fail?
[The last such check](460-the-check-on-eleven-machines.md) had four servers, and came before relays and journals. One machine of 32 cores cannot answer: 60 servers carry only 1.57 million on it.

The checkers need about 40 cores. Each machine has 8 GiB of disk on which a power cut drops what is not synced, and all its traffic goes through a tunnel of one core.
So the smallest cluster has about 15 workers for the data, and enough servers for six relays. A few minutes on the same machines prove the scripts first.

## The verdict

**At a27410120 nothing was lost and no answer was wrong, but P10 and P40 were broken. After a power cut of all, service returned by itself only after 7.5 minutes.**
One storage node had not rejoined by the end, against P46. All three checkers exited with 1, for ten calls that failed for 4.5 minutes (`never-done`). It was run once, and nothing has been fixed.

## The run

Three zones each had a master of 3 cores and five workers of 8, on shared hosts, without TLS. Each worker had seven servers and a storage node. Three clients had 8 cores each, and the second added `-age 720h`.

```sh
SERVERS=105 STORES=15 DOMAINS=3 SERVER_FLAGS="--cache-bytes 1GiB --buffer-bytes 256MiB --log-bytes 96MiB" spread start $HOST
GOGC=400 outside -seed 523001 -for 30m -rate 667000 -devices 7000 -masters ... -bigtable ... -faults faults.txt   # and 523002, 523003
```

| | |
| --- | --- |
| million readings a second, of 2: the sum of the median seconds; the mean, with outages | **1.88; 1.56** |
| acknowledged, and all read back; day scans | 2.80 billion; 7.8 million |
| `tern_server_relayed_rows_total`; `tern_relay_carried_records_total` | 2.55 billion; 6.6 million |
| missing or wrong rows; panics | 0; 0 |
| stretches with a stall of over 1 s, for each client; the longest | **22, 33 and 23; 9.83 s** |

There were 46 faults. Three more were aimed at the relays of a zone in which none was found.

| faults, with their seconds | count | longest wait, s |
| --- | --- | --- |
| A server, a storage node or the leader is killed or paused, or one of the first two gets SIGTERM (4 to 12). | 24 | about 6 |
| Two relays are killed or paused (6, 10). | 3 | about 9 |
| A worker loses power, is paused, or is cut off, once one way (8 to 16). | 9 | about 13 |
| A master loses power or is cut off; the masters are cut off from each other (8, 14). | 5; 1 | **3.0**; 9.6 after its end |
| A zone loses power, is cut off, or is paused (20, 25, 15). | 3 | 20 |
| All lose power (7), and a zone stays off (42). | 1 | **450** |

## Storage nodes take minutes to start

From `starting` to `ready` in its log, a restarted storage node took 1 s once, and otherwise **22 s to 10.6 minutes.** That began in the second minute, with 46 s after a SIGTERM. One was declared lost while it was starting.
After the power cut of all, fourteen took 24 to 409 s, and the last was not ready after 8.5 minutes. A master led after 30 s, but could not seal the logs, since those nodes gave no answer. The last recovery began 3 s after the fourteenth was ready.

**The cause was not established.** No stacks were taken. The log that we followed says nothing meanwhile. So faults of storage nodes lasted far longer than planned, and overlapped others.
Two were still starting when the power was cut, so the [documented waits](../docs/developing/promises.md#power-cuts-that-wait) may apply, but every node had been started again after 42 s.

Each checker saw the cluster's own check pass at the end. A `tern check` after that found 57 problems, while 183 copies were being rebuilt or moved. The seven that we saw each had three sound copies.

## The stalls

Nearly all were of batches. Single rows and scans waited at most 1.4 s outside recoveries. In every stall of over 3 s, some machine lost 50 to 71% of its time to its host, and the slow requests took at most 1.1 s: `scan`, `order`, `row lock`, and pauses in `commit`.
For about half of all stalls no server logged one. That fits [wide writes that back off](943-two-thousand-writers-and-one-slow-machine.md) from a slow machine, but does not prove it.
Some reads spent 5.0 s in `scan` while two storage nodes were starting.

One server, just after its machine had been cut off, logged the error `giving up all tablets`, as the catalog's rows were not those that it had committed. No client saw a wrong answer.

## The rehearsal

a497ce5e7 ran for 110 s with 165 servers on 121 cores, and five checkers (seeds 523901 to 523905). Its workers were about 90% busy, so the run had larger ones.
It was ended with no violation and no verdict, about 25 s after its audits. That wait may have been the slow starts, and we did not follow it up. Both clusters cost 104 core-hours.
