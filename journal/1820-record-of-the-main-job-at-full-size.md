# A record: the main job at full size, and where its time goes

## The questions

Written before the machines were started.

One machine holds a tenth of the cluster, and its storage nodes then share one disk. The write path has been redesigned since the last run of 1,000 nodes ([942](942-record-of-a-thousand-nodes-with-relays.md)), and no such run has ever flushed. So only many machines can tell:

1. Where does the time of a batch and of a scan go, with 600 servers, 1.2 million tablets and 2,000 writers, while servers flush and merge?
2. At what load does the cluster break, and does it come back? What do a hot range, a fleet that reconnects and a slow machine do to it?
3. Where does the time go when a machine falls silent, a zone is lost, or all lose power?

The smallest cluster that answers these is that of 942: 61 machines with 434 cores. Its workers were 40% busy at the target rate, so twice the rate needs them all. Eleven small machines prove the scripts first.

## The machines and the runs

There were 3 masters and 42 workers of 8 cores, in three zones with no delay between them, and 16 generators. A worker had 14 or 15 servers and 9 or 10 storage nodes. A generator had five processes, each with 25 writers and one dashboard client.
All were virtual machines on shared hosts, the least disturbed 61 of 73 in a trial of 15 s. Each machine's traffic goes through one process, a tunnel, which takes at most one core. Processors differ by up to a factor of two.

Every run had 600 servers, 397 storage nodes, 1.2 million tablets, 2,000 writers with batches of 1,000, and 5,000 scans a second. The load was offered whatever the answers did, waits count from when a request was due, and every scan's rows were checked.
All programs had [the patch that splits each wait](1780-a-batch-is-split-along-its-critical-path.md). [bench/README.md](../bench/README.md#at-full-size) has the commands.

| run | seed | program | differs | ended |
| --- | --- | --- | --- | --- |
| 1 | 2101 | fe21146e, which is 0.2.0 with more logging | `--log-bytes 32MiB`, so that all servers flush; generators of 5 cores | In the phase of the backlog: the writers collapsed. No audit. |
| | 2102 | the same | | The leader resigned while it created the table ([B1332](bugs/3332-b1332-a-busy-leader-resigned.md)). |
| 2 | 2103 | d703cc5e: writers hear of reassignments; late votes; batched rosters | no flushes | After the cold start: the writers collapsed. No audit. |
| 3 | 2104 | nearly 49116377: dials take turns, beats overlap, and the masters send less | `--buffer-bytes 128MiB`, at which only 42 servers flushed; generators of 8 cores | The same, but after an audit: **none of 205,814,408 rows was lost.** That is a seeded quarter of the devices. |

No scan had a wrong answer in any run.

**The hosts decide the tail, and they changed from minute to minute.** They took 11 to 17 of the workers' 336 cores in runs 1 and 2, and 25 to 29 in run 3, mostly from a few machines at a time. In [942](942-record-of-a-thousand-nodes-with-relays.md)'s best run they took 8.
In run 3 two generators were sick as well: one had 5 of its 8 cores stolen, and the other's were full. So **no two runs compare as old and new.**

## The first table

This is run 2's third steady phase, of 30 s, with all generators. Waits are in ms.

| | measured | limit | how the limit was counted |
| --- | --- | --- | --- |
| readings a second | 1,991,853 | | |
| a batch: p50; p99 | **117; 557** | 19; 89 | One bare round trip to all 42 workers at once (14.6; 88.7), and at the median one to a storage node (2.6) and a sync (1.7). No design can take less. |
| | | 41; over 89 | The same for relays as they are: a second trip to all owners, one to the relay, and half a beat. |
| a scan: p50; p99 | **9.7; 80** | 6.1; 30 | A bare round trip with a scan's 96 KiB (3.5; 29.7), and one for the fence (2.6). |
| cores of servers and storage nodes | **62** | 27 | The modelled floor. The goal is twice that. |

The bare figures are from the same loaded machines in the same seconds, so some of Tern's own queueing is in them.

| where a request's time went, ms | a median batch | one at p99 | | a median scan | one at p99 |
| --- | --- | --- | --- | --- | --- |
| the generator's schedule | 0.6 | 2.1 | the generator's schedule | 0.5 | 9.3 |
| the client's work | 3.1 | 6.4 | look-up and window | 0.0 | 1.5 |
| the client's window | 1.3 | 37 | **the network** | **4.1** | **44** |
| attempts that were given up | 0.4 | **213** | admission | 0.1 | 0.2 |
| the relay's beat | **33** | 18 | reading and encoding | 0.3 | 1.3 |
| the owner's earlier delivery | 17 | **120** | **the fence's round trip** | **3.8** | **22** |
| the relay's work | 3.5 | 13 | decoding and checking | 0.9 | 2.7 |
| **the network,** four round trips | **41** | **135** | | | |
| admission | 0.2 | 0.2 | | | |
| the commit | 1.2 | 7.8 | | | |
| the syncs | 4.0 | 1.4 | | | |
| other owners' records, the third copy, witnesses | 14 | 25 | | | |
| **in all** | 120 | 578 | | 9.7 | 83 |
| of that, from the median share to the slowest owner | 70 | 498 | | | |

| what the 42 workers' 336 cores did | cores | |
| --- | --- | --- |
| computing, in servers and storage nodes | 42 | Twenty relays take about 0.65 each, with their kernel time, and each other server 0.05. |
| their system calls | 19 | In a relay's profile, sockets are 17% and wake-ups 11%. |
| sending: tunnels and interrupts | 29 | 2,170 MB a second, counted before and after the tunnel. The fullest tunnel took 0.6 of its core. |
| the probes, and the rest of the kernel | 14 | |
| idle, waiting for a disk | 6 | Some thread waited for a disk 4% of the time, and for a core 15%. |
| stolen by the hosts | 14 | |
| **idle, waiting for others** | **211** | |

**Why the last were last.** One worker, which had 1.3 of its cores stolen, had the slowest owner in 56% of the slowest batches. Which machine that was changed within a minute.
So the machines mostly wait, and they wait for whichever is slowest: a batch crosses to it and back twice, and queues behind its previous delivery. Syncs, admission and commits together are under 5% of a batch.

| seconds until | a machine falls silent | | a zone loses power | | a cold start | |
| --- | --- | --- | --- | --- | --- | --- |
| run | 2 | 3 | 2 | 3 | 2 | 3 |
| a master leads | | | 2.8 | 2.3 | 6.4 | 11.3; it lost its lease, and another led at 19.7 |
| the dead servers are fenced | 2.6 | 1.6 | 5.1 | 5.4 | 11.6 | 14.8 |
| the catalog serves | 3.8 | 2.0 | 8.4 | 9.3 | 14.9 | 16.6 |
| the tablets are dealt out | 4.1 | 2.3 | 10.8 | 11.2 | 22.0 | 26.3 |
| **half are served** | 5.2 | 3.7 | 19.6 | 19.6 | 32.2 | 35.1 |
| **90%** | 5.8 | 4.5 | 23.9 | 23.6 | 37.1 | 40.6 |
| **all** | 6.8 | 5.7 | 29.6 | 28.0 | 44.1 | 46.4 |
| the worst batch | 10.0 | 26; about 8 without the sick generators | 36 | 41 | | |
| the limit, reasoned, and the goal | 1.5; 3 | | 4; 10 | | 15; 20 | |

Those limits are a second of silence or an election, a few round trips to etcd, and the replay at the speed of an idle machine, where a log of 21 MB takes 0.9 s.
**The last were last because one worker reads and sorts each log,** which took up to 17 s in a zone's loss, on machines that were all full. [1796](1796-where-a-large-recovery-spends-its-time.md) and [1805](1805-what-a-start-asks-of-etcd.md) have each step.

## Where it breaks

| what was done | run | what happened |
| --- | --- | --- |
| Every server flushes, by its log's limit | 1 | All flushed all their tablets at once. For 30 s a median batch took up to 7 s, and the rate fell to a fifth (B1311). |
| `tern compact` of the table, under load | 1 | It took 118 s. Meanwhile the cluster carried 1.0 to 1.5 million a second, a median batch took 12 s, and the nodes 130 cores (B1313). |
| 3 million a second, for 15 s | 3 | The 14 sound generators' share was carried, with a median batch of 0.1 to 0.4 s. |
| 4 million, for 15 s | 3 | Their share was carried, 3.4 million in the middle 5 s, but the median rose from 0.8 to 1.2 s. The nodes took 99 cores. It did not collapse, and the next phase's median was 0.1 s. **So about 4 million is the most.** No higher rate was tried. |
| A hot range of 300,000 a second | 3 | 296,937 were carried, and it became 36 tablets on 36 servers. Its longest stall was **6.1 s,** against the brief's 1. The sick generators are in that figure. In run 1, beside `tern compact`, it was 3.2 s. |
| One machine's packets are 200 ms late for 15 s | 2 | The median batch of those 45 s took 5.5 s, and the worst 15 (B1300). None failed. |
| 2,000 writers reconnect with 15 s of backlog | 1 | **Collapse.** The writers of two generators spent their cores on dials until the kernel killed some for their memory ([B1340](bugs/3340-b1340-a-starved-client-dialled-for-good.md)). |
| 2,000 writers go on after a cold start | 2 | **Collapse,** in the same way, on 13 generators. |
| | 3 | **Collapse.** No process ran out of memory, but almost nothing was written for 95 s. All writers looked up all tablets at once, and their dials, 140,000 a second, filled every generator's tunnel and one worker's. **That worker's servers were fenced,** 17 times in all, most as cut off. Three generators had not come back after 170 s. |
