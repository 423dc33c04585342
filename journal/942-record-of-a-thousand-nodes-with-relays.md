# A thousand nodes with relays and journals

## The question

Written before the machines were started.

One machine holds a fifth of the full cluster, and there 60 servers take 7 cores and 120 take 14 ([810](810-relays-for-wide-batches.md)). It cannot tell us three things:

1. Does the cost of a server stay flat up to 600, with 2 million readings a second in batches of 1,000, from 16 writers and from 2,000?
2. What does the slowest of 600 servers do to a batch, on machines that stall independently?
3. Do the losses of a machine and of a zone, and a cold start, keep their times when 1.2 million tablets meet 2,000 clients and one master?

The aims are 60 busy cores and 15 more in the writers; a p99 of 50 ms for readings and 10 for scans, or twice the bare round trips and syncs if that is more; and a cold start of 30 s, with 2 GB in the master.

The smallest cluster that answers it has about 40 machines for the nodes, so that one machine is a small loss. In [293](293-a-sixth-run-of-a-thousand-nodes.md), 240 cores were 77% busy, and the waits were those of full machines.
So this has about 300. A few minutes on eight small machines prove the scripts first.

After the second run, one more question needed machines, since loopback has no link to fill: what keeps a machine down once 2,000 writers have found it slow?
That takes only the full number of writers, and machines with the full number of servers. So it has nine of those, and few tablets.

## The machines

Each of four clusters had 61 virtual machines: 3 masters of 6 cores, 42 workers of 8, and 16 generators of 5 (4 in the first). A worker had 14 or 15 servers and 9 or 10 storage nodes, and the zones had no delay between them.
The hosts are shared, and processors differ by up to a factor of two. Each machine's traffic goes through one process, a tunnel, which never took more than one core. All this cost 376 core-hours, with the small clusters.

[bench/README.md](../bench/README.md#at-full-size) has the commands, and [the results](../bench/results/scale-61-machines.jsonl) every phase. Losses were cuts of power, which drop what is not synced.
The machine had a relay, and was not in the zone that was lost next.

| runs | program |
| --- | --- |
| 1, 2 | 8f239e57, with two of Go's processors for each node. Run 2 left out the six workers that had looked worst. |
| 3, 4 | c5e773c6, whose relays carry the logs, with the changes to look-ups, witnesses and processors that followed it |
| 5 | 7f31b334: wide writes back off ([943](943-two-thousand-writers-and-one-slow-machine.md)) |
| 6, 7, 8 | aa0ca8ce before its rebase: relays on different machines. It also had an early flush that has since been removed. |

## The runs

**Runs 2, 3 and 5, with 2,000 writers, failed.** Requests passed the limit of a minute with no fault but their own load, servers were fenced, and their rows were not checked. [943](943-two-thousand-writers-and-one-slow-machine.md) has the causes.
In the other five every answer was right, and no row was lost. Waits are in ms, and bold figures miss an aim.

| the steady phase | 1 | 4 | 6 | 7 | 8 |
| --- | --- | --- | --- | --- | --- |
| writers; batches in flight for each | 16; 16 | 16; 16 | 2,000; 1 | 16; 4 | 16; 16 |
| million readings a second | **0.99** | 1.99 | 1.99 | **1.10** | 1.99 |
| cores: servers and storage nodes | **76.9** | 55.6 | 42.3 | 42.0 | 45.0 |
| the storage nodes' part | 31.6 | 15.6 | 8.4 | 10.7 | 11.1 |
| masters | 3.4 | 4.0 | 2.8 | 3.4 | 3.3 |
| generators, with 5,000 scans and their checks | 11.8 | 14.4 | **18.5** | 10.0 | 14.6 |
| tunnels | 25.7 | 22.7 | 21.3 | 18.9 | 20.0 |
| all that was busy, with the kernels and 4 of probes | 153 | 129 | 115 | 101 | 112 |
| stolen by the hosts | 65 | 10 | 8 | 20 | 18 |
| a reading's p99 | **23,134** | **105** | **72** | **14,041** | **1,331** |
| a batch's p50; p99 | 11,485; 23,216 | 51; 172 | 41; 114 | 10,019; 14,057 | 59; 1,399 |
| a scan's p99 | **174** | **24.7** | **18.1** | **30.3** | **39.3** |
| a bare round trip's p50; p99 | 5.3; 69 | 1.6; 11.4 | 1.4; 8.1 | 1.6; 13.8 | 1.7; 16.6 |
| its p99 with 96 KiB, about a scan's answer | 118 | 14.9 | 9.1 | 17.9 | 20.0 |
| a bare sync's p99 | 33 | 6.1 | 4.8 | 8.5 | 7.4 |
| time in stalls of 25 ms or more; the longest stall | 0.34%; 238 | 0.004%; 54 | 0; 24 | 0; 19 | 0.03%; 63 |
| etcd writes a second | 506 | 339 | 222 | 365 | 361 |
| million rows checked | 315 | 479 | 375 | 175 | 332 |

| the faults | 1 | 4 | 6 | 8 |
| --- | --- | --- | --- | --- |
| a machine's 28,000 tablets are back; the worst batch, s | 7.9; 31 | 5.1; 5.1 | 5.2; 16 | 8.3; 17 |
| then: million a second; a reading's p99; a scan's | 1.23; 9,241; 223 | 1.99; 81; 23 | 1.99; 156; 37 | 1.85; 80; 32 |
| a zone's 409,000 are back; the worst batch, s | 26; 32 | 23; 36 | 23; 44 | 28; 35 |
| then | 1.97; 3,367; 123 | 1.99; 69; 20 | 1.99; 5,304; 1,270 | 1.60; 3,871; 94 |
| a cold start: served; written to; read, s | **88**; 90; 108 | **41**; 42; 50 | **49**; 50; 59 | **34**; 35; 49 |
| the leading master in it, GB | **2.2** | 1.4 | 1.4 | 1.3 |
| its peak in the whole run, which includes creating the table | 2.9 | 2.5 | 1.8 | 1.9 |

In run 8 the machine was cut off first, so its leases had to run out.

## The answers

1. **The cost is flat.** A tenth of the cluster takes 5.4 cores on one machine, and all of it 42 to 45 ([945](945-the-sizing-model-with-relays.md)). The tunnels and the kernels take as much again.
   The generators' cores were not divided between writers and dashboards.
2. **A batch takes as long as the slowest machine.** A reading crosses the network eight times, waits for a beat, and waits for its group's syncs. So its p99 was nine times a bare round trip's in runs 4 and 6.
   Scans missed twice a small round trip by a tenth to a quarter, and were within twice one of their own size in every run.
   Sixteen writers with four batches in flight need answers in 32 ms, and had them in 58. With sixteen in flight they need 128, and fell behind whenever a host was busy: in run 1, four machines lost half their time.
   Nothing moves tablets off such a machine. The worst ones changed within minutes, so leaving them out did not help.
3. **Recoveries keep their times, but 2,000 writers are slow to return.** That is the price of their backing off. A cold start misses its aim ([944](944-a-cold-start-of-a-thousand-nodes.md)).

They also showed [B186](bugs/686-b186-a-late-worker-stalls-a-replay.md) and [B187](bugs/687-b187-a-large-catalog-is-never-flushed-for-a-trim.md).

## Smaller runs

- On loopback, 18 servers went through all the steps, with a cold start of 6.6 s for 36,000 tablets.
- 90 servers and 300,000 tablets on the same crowded machine **failed** before any fault: etcd starved, and leases lapsed.
- On eight machines, 42 servers of 8f239e57 carried 140,000 readings a second on 4.7 and 5.1 cores, with a reading's p99 of 56 and 66 ms.

## Not measured

Any phase long enough for flushes and compactions, tablets with full histories, TLS, the Bigtable API, a zone that falls silent, a machine that falls silent under 2,000 writers, and any run twice.
