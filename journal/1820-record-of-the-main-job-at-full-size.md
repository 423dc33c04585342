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
All were virtual machines on shared hosts, in runs 1 to 3 the least disturbed 61 of 73 in a trial of 15 s. Each machine's traffic goes through one process, a tunnel, which takes at most one core. Processors differ by up to a factor of two.

Every run had 600 servers, 397 storage nodes, 1.2 million tablets, 2,000 writers with batches of 1,000, and 5,000 scans a second. The load was offered whatever the answers did, waits count from when a request was due, and every scan's rows were checked.
All programs had [the patch that splits each wait](1780-a-batch-is-split-along-its-critical-path.md). [bench/README.md](../bench/README.md#at-full-size) has the commands, and [the results](../bench/results/scale-full-size.jsonl) every phase. All this took 668 core-hours, of which about 100 went in waiting for runs that had already collapsed.

| run | seed | program | differs | ended |
| --- | --- | --- | --- | --- |
| 1 | 2101 | fe21146e, which is 0.2.0 with more logging | `--log-bytes 32MiB`, so that all servers flush; generators of 5 cores | In the phase of the backlog: the writers collapsed. No audit. |
| | 2102 | the same | | The leader resigned while it created the table ([B1332](bugs/3332-b1332-a-busy-leader-resigned.md)). |
| 2 | 2103 | d703cc5e: writers hear of reassignments; late votes; batched rosters | no flushes | After the cold start: the writers collapsed. No audit. |
| 3 | 2104 | nearly 49116377: dials take turns, beats overlap, and the masters send less | `--buffer-bytes 128MiB`, at which only 42 servers flushed; generators of 8 cores | The same, but after an audit: **none of 205,814,408 rows was lost.** That is a seeded quarter of the devices. |
| | 2105 | ac815f0b | | The leader was deposed while it created the table (K98). |
| 4 | 2106 | ac815f0b, which has all the changes to these paths, and [a window for look-ups](1821-a-crowd-of-new-writers.md) that the product lacks | `--log-bytes 24MiB`: all 600 servers flushed, and 148 had merged by the first fault | **It went through all phases, and none of 204,802,556 rows was lost,** again a quarter. |
| | 2107 | the same without overlapping beats, for a comparison on the same machines | | The leader was deposed again, so there is no comparison. |

No scan had a wrong answer in any run.

**The hosts decide the tail, and they changed from minute to minute.** They took 11 to 17 of the workers' 336 cores in runs 1 and 2, 25 to 29 in run 3, and 35 in run 4, mostly from a few machines at a time. In [942](942-record-of-a-thousand-nodes-with-relays.md)'s best run they took 8.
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
| All servers flush, in four steps each | 4 | **Still bad.** For two minutes the median batch took 1 to 12 s, and the rate fell to 1.3 to 1.8 million. The nodes took 99 to 111 cores. The slow machine's 15 s fell within that, so B1300's fix is not shown. |
| A hot range | 4 | 293,159 were carried, as 40 tablets, and its longest stall was **1.9 s** (K99). The flushes had not ended. |
| 4 million | 4 | 2.5 million were carried, beside the last flushes, with a median batch of 3.8 s. No request failed. |
| 2,000 writers go on after a cold start | 4 | **Collapse for about 110 s,** with 2.6 million look-ups and 100,000 dials a second, and 957 batches failed. Then all came back. So the relays' reassignments did not spare the look-ups, though they do in the simulation. The writers began 150 s after the start. |
| 2,000 writers reconnect | 4 | Half had a batch acknowledged after 15 s, and all after 38. But none had caught up in 60 s, and 67 batches failed. One worker's tunnel stayed full, and its servers were fenced 17 times. |
| 80 clients read all tablets after a cold start | 4 | That took 76 s, and 18 in runs 2 and 3. One worker's servers were fenced 22 times meanwhile. The window for look-ups may be why it was slower. |

A server's flush is as large as at the default sizes, in tablets, but with these short logs it comes about twenty times as often, and all servers began together. So those rows show a fleet in lockstep, and not the steady state.
No run was long enough for every server to merge by itself.

## The second table

This is run 4, after the changes. The four steady phases lasted 40 s each, and the flushes began at the end of the third.

| | phase 1 | 2 | 3 | 4, with flushes | goal |
| --- | --- | --- | --- | --- | --- |
| million readings a second | 1.99 | 1.99 | 1.97 | **1.82** | 2 |
| a batch: p50; p99, ms | 330; **4,522** | 551; **3,019** | 127; **952** | 1,081; **7,651** | p99 50 |
| a bare round trip to all workers at once | 31; 264 | 36; 460 | 14; 57 | 35; 624 | |
| a scan: p50; p99 | 10.9; 229 | 11.2; 253 | 10.4; 72 | 15.0; **397** | p99 10, or twice the next row |
| a bare round trip of a scan's size | 4.6; 106 | 4.1; 126 | 3.9; 45 | 6.2; 103 | |
| a bare sync | 1.8; 23 | 1.8; 25 | 1.9; 17 | 2.3; 28 | |
| cores of servers and storage nodes | **80** | **80** | **79** | **99** | 54 |
| of the workers' 336: programs; kernel and tunnels; idle for a disk; stolen; idle | 51; 76; 10; 35; 163 | 51; 76; 10; 35; 163 | 52; 76; 12; 35; 161 | 62; 95; 18; 38; 122 | |

| phase 3, ms | a median batch | one at p99 | | a median scan | one at p99 |
| --- | --- | --- | --- | --- | --- |
| the generator's schedule | 0.7 | 1.6 | the generator's schedule | 0.3 | 3.9 |
| the client's work | 2.7 | 3.8 | look-up and window | 0.0 | 0.4 |
| the client's window | 1.1 | 99 | **the network** | **4.4** | **45** |
| attempts that were given up | 0.1 | **601** | admission | 0.1 | 0.7 |
| the relay's beat | 18 | 25 | reading and encoding | 0.3 | 1.7 |
| the owner's earlier delivery | 0.9 | 26 | **the fence's round trip** | **4.8** | **19** |
| the relay's work | 8.4 | 60 | decoding and checking | 0.5 | 1.6 |
| **the network** | **65** | 82 | | | |
| admission | 0.2 | 3.4 | | | |
| the commit | 0.9 | 7.3 | | | |
| the syncs | 5.3 | 1.0 | | | |
| other owners' records, the third copy, witnesses | 24 | 46 | | | |
| **in all** | 127 | 956 | | 10.4 | 73 |
| of that, from the median share to the slowest owner | 75 | 826 | | | |

Three workers had the slowest owner in 80% of the slowest batches.

| seconds until | a machine falls silent | a zone loses power | a cold start |
| --- | --- | --- | --- |
| a master leads | | 2.7 | 12.1 |
| the dead servers are fenced | 1.6 | 6.1 | 14.8 |
| the catalog serves | 2.1 | 7.5 | 18.6 |
| the tablets are dealt out | 2.5 | 10.1 | 25.3 |
| half; 90%; all are served, by the logs | 3.2; 3.6; **3.8** | 17.3; 20.5; **24.4** | 34.4; 37.8; **44.8** |
| the benchmark has seen that | 6.0 | 24.6 | 45.7 |
| the worst batch | **5.7** | **28** | |
| goals | 3; 5 | 10; 15 | 20 |

The lost machine's logs had 14 MB, and 21 in run 2. At the default sizes they have hundreds, so all these recoveries are of short logs.

## What the changes gained

| change | by itself |
| --- | --- |
| [Beats overlap](1783-beats-overlap-where-cores-are-not-short.md), against the first table's largest gap | The beat and the earlier delivery fell from 50 ms of a median batch to 19. But the network rose from 41 to 65, and **the whole is no faster.** The nodes took **80 cores in both runs that had it, and 62 to 64 in the run before,** with 8,300 syncs a second for 5,000. The hosts differed too, so that cost is likely and not proven. On one machine it shows neither gain nor cost. |
| [Writers hear of reassignments](1795-writers-hear-of-reassignments.md), and [the master does less](1796-where-a-large-recovery-spends-its-time.md) | From run 2 to run 4, a machine's worst batch fell from 10.0 s to 5.7, and a zone's from 36 to 28. Each is one event on other hosts. |
| [Less at a start](1805-what-a-start-asks-of-etcd.md) | Nothing that shows: 44 s before and after. The masters' steady traffic fell by half between runs 1 and 2, before B1331's fix, so that was not its cause. |
| Dials take turns (B1340) | No generator ran out of memory again, where they did in both runs before. |
| Flushes in four steps (B1311) | Nothing that shows. |

## What stands in the way

| goal | what | the measurement |
| --- | --- | --- |
| A batch's p99 of 50 ms | These machines cannot show it. | One bare round trip to all workers had a p99 of 57 to 624 ms, and a batch needs two. |
| | But Tern is 7 to 17 times that, and not twice. A share that is 500 ms late is given up and sent again, and a slow relay or owner keeps its work. | Attempts that were given up are 601 of the 956 ms at p99. Three machines of 42 make 80% of the tail. |
| A scan's p99 of 10 ms | It is two round trips, and nothing else. | They are 88% of it. Without flushes its p99 was 1.6 to 2.2 times one bare trip of its size. |
| 54 cores | Calls and syncs for each beat, and probably the overlap | Without the overlap it is 62. Rows are about a fifth of an owner's profile, and following the storage nodes' reports a tenth. |
| 4 million a second | Not isolated, but it is waiting and not work | Over run 3's phase, half of the cores were idle, and the busiest tunnel took 0.6 of its core. |
| Flushes | They are not paced by what they do to requests. | In phase 4 some thread waited for a core 34% of the time and for a disk 16%, where it had been 23 and 9. |
| A machine in 3 s | A second and a half of silence, and a second of dealing | the last table |
| A zone in 10 s | Ten seconds pass before its tablets are dealt out. Then one worker reads and sorts each log. | That took up to 16 s. |
| A cold start in 20 s | Twenty-five pass before the tablets are dealt out. | the last table |
| No collapse | Each new writer reads the whole catalog, over its own connections to 147 servers. | [1821](1821-a-crowd-of-new-writers.md) |

**K38** did not show again: all 397 storage nodes came back from three cold starts. **K39** is shown again, though no longer without a fault. **K40** was not run.

**K98.** Creating the table failed in three of seven tries. Once the leader resigned (B1332). After that fix it was twice deposed, as one that "answered neither this master nor the other nodes". The second time it had just used 4 to 5 of its 8 cores, on a calm host. The first time's logs are lost.
In run 3's cold start a leader lost its lease too. What kept it from answering is not known, and it may come of one of these changes.

## Wrong guesses

- That spare cores would absorb a flush. Half were idle, and it still cost seconds, since all waits end at the fullest machine.
- That choosing calm machines helps. Those that were calm for 15 s had a third of their cores stolen five minutes later.
- That run 3's 11 s were a regression. Two generators made them.
- That the dials were the collapse. They were only the part that used up memory.

## One machine, beside it

These ran in turn on 32 EPYC cores that ran nothing else, and every answer was right. The new version is 702692a3. The host kept the cores waiting in the first old run of each pair of versions, for 40 and 49 s in all.

```sh
tern bench fleet --seed 2172 --idle 0 --seconds 15 --steps 2000000
tern bench fleet --seed 2172 --idle 0 --seconds 8 --messy --api bigtable --devices 8000 --steps 300000,600000
S="--seed 2171 --faults=false --trials=false --server-cpus 0-19 --client-cpus 20-31 --servers 60 --stores 40 --tablets 120000"
tern bench scale $S --rate 200000 --batch 100 --writer-clients 256 --seconds 15
tern bench scale $S --rate 2000000 --in-flight 16 --seconds 12
```

| load | version | million a second | scan p99, ms | batch p50 | batch p99 | CPU seconds per million, or cores |
| --- | --- | --- | --- | --- | --- | --- |
| tidy, 2 million | 043d5399 | 2.00, 2.00, 2.00 | 12.7, 5.7, 4.6 | 17, 13, 13 | 447, 605, 27 | 3.9, 3.4, 3.3 |
| | new | 2.00, 2.00, 2.00 | 5.4, 6.5, 6.1 | 13, 14, 13 | 24, 45, 28 | 3.5, 3.8, 3.6 |
| messy, Bigtable, 300,000 | 043d5399 | 0.30, 0.30, 0.30 | 19.0, 18.3, 15.4 | 17, 17, 17 | 28, 28, 50 | 23.5, 20.9, 20.4 |
| | new | 0.30, 0.30, 0.30 | 10.2, 10.4, 11.2 | 23, 24, 21 | 43, 42, 36 | 17.2, 17.5, 20.3 |
| the same, 600,000 | 043d5399 | 0.52, 0.59, 0.59 | 1,167, 269, 106 | 350, 79, 26 | 1,422, 300, 168 | 21.8, 19.7, 18.7 |
| | new | 0.60, 0.60, 0.60 | 16.7, 25.4, 20.3 | 18, 19, 20 | 37, 51, 73 | 15.7, 16.5, 16.9 |
| 60 servers, 200,000 | 0.2.0 | 0.20, 0.20, 0.20 | 5.5, 4.7, 4.3 | 16, 15, 14 | 26, 21, 20 | 8.3, 7.7, 6.9 |
| | new | 0.20, 0.20, 0.20 | 4.9, 4.3, 4.6 | 15, 14, 15 | 21, 20, 21 | 7.6, 6.7, 7.0 |
| 60 servers, 2 million | 0.2.0 | 1.56, 1.91, 1.97 | 60, 56, 111 | 1,062, 770, 170 | 3,883, 1,038, 415 | 15.1, 14.8, 14.7 |
| | new | 1.85, 1.99, 1.99 | 55, 47, 31 | 307, 44, 45 | 1,120, 223, 306 | 15.5, 14.3, 14.5 |

So a calm scan's p99 on three servers is no longer 16 to 40 ms. A messy batch's median is 5 ms longer than 043d5399's at the lower rate. The last pair follows the host's waits, and shows no gain for certain.
