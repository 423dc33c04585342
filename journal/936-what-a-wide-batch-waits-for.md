# What a wide batch waits for

## Problem

Sixty servers carried only 1.54 of 2 million readings a second (row C of [810](810-relays-for-wide-batches.md)). Its 64 batches in flight need answers within 32 ms, and took 41.
A batch waits for the last of its relays' next beats, and then for the last owner in each.

A build whose relays timed each beat showed where. With 180 rows for each owner, a median beat took 9 ms to gather the log records, 7 to sync them, and 20 in all. At a tenth of the rate those are 2.4, 2.8 and 6.4.

## Options

The *slice* has 24 servers, 800,000 readings a second in batches of 400, and eight cores for the nodes, on a busy machine whose disk is shared. *Whole* runs had a machine of their own. Each figure is one run.

| | result | |
| --- | --- | --- |
| [Carrying the logs](935-the-relay-carries-the-logs.md) alone | The slice's 602,000 became 534,000. | kept for its cost |
| Touch the heap's next huge pages in the background | `perf` found 70 faults a second in the slice's requests, of 2 to 10 ms: more than one in each beat. Afterwards it found none. With cheaper rows too, the slice kept up. | kept |
| All groups beat together | On one machine, 120 servers took 13.9 cores for 10.9, and their batch p99 was 236 ms for 120. With 20 groups on separate machines, the mean wait is 10 ms for 19, by reckoning. | kept, unless a machine has over 30 servers |
| Full beats every 10 ms | Whole: 1,332,000 on 15.6 cores. With a lower bar for a full beat, 1,134,000. With none, 1,530,000 on 13.9. Only when the last beat is over: see below. | removed |
| Pause between the syncs of a checkpoint | Whole, with full beats: 1,575,000 on 13.7 cores, which is within the runs' spread. | not kept |
| Beat less often while beats overlap; carry even when all copies are slow; no zeros ahead of a large commit in the journal | Together: the slice's median beat went from 16.5 ms to 9.5, and its cores from 5.6 to 4.95. Before them, 120 servers went back and forth between seconds with beats of 10 ms and seconds with 60 to 77. | kept |

## Choice

Those that are marked.

These are single whole runs of 14 s, of 5105f5195 with the timing of beats. No row was lost. The last column is how long the machine's cores waited for the host's.

| | readings a second | cores (aim) | batch p99, ms (50) | scan p99 (10) | median beat: gather, sync, all | waited, s |
| --- | --- | --- | --- | --- | --- | --- |
| A | 198,000 | 5.46 (6) | **54** | **10.1** | 2.0, 3.0, 6.4 | 19 |
| A, the 7 s before a relay is killed | 186,000 | 4.79 | 34 | 4.1 | | 1.6 |
| B | 396,000 | **12.2** (12) | **207** | **23** | 4.1, 6.8, 14.4 | 140 |
| C, with full beats | **1,407,000** | 13.6 (14) | **4,202** | **49** | 6.6, 6.9, 18.1 | 21 |
| C, without | **1,568,000** | 12.6 | **2,939** | **24** | 5.5, 6.7, 15.5 | 4.4 |

**C is still not carried.** It takes a fifth fewer cores than it did, and a batch still takes 41 ms. About 15 are the wait for the later of two relays, and 15 to 23 the beat.
The beat's steps are in series. They share 20 cores, of which 13 are busy, with 5,000 scans a second, and all six journals share one disk.
Not tried: sending the record before its rows are applied, which would overlap the two longest steps; smaller groups for heavy traffic; a disk for each node.

## Wrong guesses

- That the huge pages were the cause. The slice kept up without those faults, and the whole did not.
- That shorter beats shorten a batch. A beat costs the same however little it has, and with three quarters of the cores busy it lengthens every other.
- That single rows (`fleet --unbatched --devices 200`) stop at 123,000 a second because of the client's delay or the log's beat. They reached 133,000 at 20.5 µs each; 135,000 at 30.5 with no beat; and 137,000 at 43.5 with the delay cut to 0.3 ms too.
  Most writers kept up. By reckoning, the two with a chatty device have about 13% of the rows each, and 62 callers, and so would need answers within 2.3 ms. A lone write takes 1.6 to 2.0.
  With 1,600 devices, on twelve cores and the shared disk, all fell behind, at 138,000 and 18.1 µs.
