# The check of the fast paths

One who had written none of [1440](1440-flushes-make-way-for-the-log.md) to [1472](1472-one-call-for-a-cold-scan.md) read the changes, and ran real processes against a model. It found one data race,
[B1030](bugs/3030-b1030-gets-raced-on-their-shared-block.md), one check that was skipped, and no wrong answer, loss or crash. The machine was many times overloaded, so the runs are small and their times mean little.

## Against a model

Each seed makes a table: seven styles of key, of up to 4 KB; 1 to 1,500 columns; 14 styles of value, from empty to 300 KB; and limits of one or three versions, or none. It is written in order, late, at random and in hot rows,
with all four kinds of delete, purges, drops, flushes, compactions, splits and merges. After each step several callers at once make gets, multi-gets, scans and `Latest`, in both directions, with limits and nested filters.
Half of the calls are Google's client's. Servers had 48 MiB for writes and 8 for blocks.

| run | tables | rows written | reads | wrong |
| --- | --- | --- | --- | --- |
| calm | 38 | 840,000 | 37,000, of 89 million cells | 0 |
| nine kills and pauses of servers and storage nodes | 6 | 210,000 | 6,200 | 0 |
| bits flipped in 81 sorted files, in two copies or in all three | 11 | 240,000 | 6,600 | 0 |
| with the race detector and its checks of pointers | 4 | 54,000 | 2,100 | 0 |
| after both fixes, with two pauses and a kill | 20 | 326,000 | 8,800 | 0 |

With the columns grown beforehand, which was B1030's other fix, the race detector saw nothing in another 1,800 reads. That run ended when etcd was starved and a flush gave up.

Where all copies were damaged, reads failed and named the file, and compactions did not finish. By reading, every route to `OpenVerified` passes `reader.read`, or the cache that it fills, or a memtable's own run. A damaged bucket was not tried.

## Gets

During the same nine faults, 120 writers each counted up in a row, and gets and multi-gets were begun on a timer, a third of them with under 5 ms to live. Paused servers were evicted, and woken 15 to 18 s after they had stopped.
None of 299,000 rows that came back was older than what had been acknowledged or read before the get began, or was another row's. No get that had a minute failed before it was over. After both fixes the same held for 146,000 more.

With TLS, gets ran on one connection while their token was revoked, their table was dropped or made again, and their family was dropped. None that began after the change had returned gave the old answer,
and a token for another table never got one. But the short cut outlived the removal of an instance's name: [B1031](bugs/3031-b1031-gets-outlived-their-instance.md).

Not tried: quotas with shared calls, and a slow tablet beside quick ones. By reading, each token has its own queues, and a shared call reads only memory, for 100 ms at most.

## The log and flushes

Beside a build of 8f7372ed, a lone write's median was 4.6 ms against 4.3. In three stretches after a crowd of 400 writers it was 4.1, 4.6 and 6.1, against 4.7, 4.0 and 3.6: that is too noisy to show a millisecond.
After 444 and 510 MB of batches, the servers' largest peaks of memory were 500 and 545 MiB.

## Fuzzers

Seven ran for a minute each with checks of pointers, and found nothing. `FuzzEncodeText` and `FuzzEntries` tried over 200,000 inputs and `FuzzSection` 14,000. `FuzzDecodeText`, `FuzzChunks`, `FuzzRowsOfManyCells` and `FuzzDecode` tried
between 2,000 and 11, which says little.

## Two changed tests

- `TestASurgeCostsWaitingAndTheClusterComesBack` is as strict. Its fourth case has the same limits and rate, and a range that still costs a call. The old workload stays as a fifth, which must answer twice as much as before.
  But that one no longer overloads anything, so **no case has a surge of gets beyond what shared calls can carry.**
- `TestOtherWritersAndAllReadersCarryOnWhileATabletIsPushedBack` asks one thing more, that the debt of merging reaches zero, and its last write still has one try. It no longer asks that a write succeeds as soon as no tablet is shown as throttled.
  The flush that may put the tablet back makes that untrue of a right server, so the test is as strict as it can be.
