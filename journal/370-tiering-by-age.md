# Tiering by age: which files move to the bucket, and how

## Problem
A cluster kept its files either in three copies or all in a bucket ([200](200-the-name-says-where.md)). The first takes twice the disks. With the second, a scan that
misses the cache took 149 ms from a far store ([202](202-waiting-for-a-far-store.md)), and writes stop in an outage. The customer reads the last day and keeps 318.

## Options
These were weighed, not measured.
- **A cache on local disk.** It is empty after a move or a recovery, so it cannot promise that a scan needs no bucket.
- **Write a closing window straight to the bucket.** That saves one local write. But the window's last day is still recent, and closing it would wait for the bucket.
- **Copy the file byte for byte, under the same name.** A file is shared by tablets and holds dead slices. And a name says where a file is.
- **Treat the move as a compaction of one slice,** whose output is in the bucket.

## Choice
The last. It needs no new step in the catalog, the collector, backups or `tern check`, and a crash is the same as one during a compaction. It also checks
every block of the source, so damage to one local copy is not uploaded. The only addition is the read-back before the commit.

Each window gets an object of its own, so that it is deleted when it expires and no neighbour has to be copied out. For the customer that is two objects a second.

One test says whether a slice belongs in the bucket: would a scan of the recent time pass over it by its catalog entry alone? It decides uploads and downloads alike,
so turning tiering on, or raising its age, needs no code of its own. A copy keeps the fields that the test reads, or slices would go back and forth.

Tiering is refused without an age limit on every family. Such a table has no windows, and its compactions would keep fetching the oldest files.

`tern bench history --tablets 1 --seed 7`, and the same with `--bucket URL --tier-after-days 2` on versitygw. There was one run of each, side by side, on a machine with
a load of 100 to 520 on 32 cores. Each checked 470 million rows, and found none wrong. [The results](../bench/results/tiering.jsonl) have every figure.

| | all on storage nodes | tiered |
| --- | --- | --- |
| most days on the storage nodes | 330 | 16 |
| peak space, one copy in each place | 1.073 | 1.088 |
| rewrites of a byte, uploads aside | 3.68 | 3.33 |
| worst day | 16.6 | 10.9 |
| most files in a scan of the last day | 9 | 9 |
| that scan, p50 | 3.8 ms | 3.9 ms |
| a read of one row of any age, p50 | 1.1 ms | 1.8 ms |

The peak rises by about a window, as it should while one is in both places. We did not find out why the run without tiering rewrote more, and do not count that as a gain.
Nor did we account for all 16 days. The policy alone keeps at most the age and 8 days (`TestEachWindowIsUploadedOnceAndRecentScansNeverNeedIt`). The likely
rest is the watermark's lag and the pause between passes, which are seconds, and so days here.

## Wrong guesses
- That old timestamps are enough. A delete has none, so a scan with a filter on timestamps opened every slice that had one. A scan now passes over the oldest slices
  if their puts are outside its filter, since their deletes then hide nothing that it wants. And a slice with deletes moves only if that will hold for it.
- That a key's time is the cell's. With the server's timestamps and a device's clock ahead, a window is old and yet its keys reach into today. We do not know whether
  keys rise or fall with time, so a slice stays while its keys' times surround those of a recent slice.

## Not done
One cell with a timestamp far in the future keeps its whole window on the storage nodes. Cutting it out would be easy, but a crowd of such small slices is
merged with the windows again, and we found no simple rule by which that comes to rest.

## Later details, as of cluster version 7

Flushes and compactions write to the storage nodes. A window moves once it has been closed and its newest cell is older than `--tier-after`.
So the storage nodes hold that age and up to one window more: about 7 days in the example. A lag of expiry does not add to that.

1. The tablet's server copies the window's slice to an object of its own. It checks each block, and leaves out deleted ranges and expired cells.
2. It downloads the whole object, and checks its name, length and checksum.
3. It commits the object to the catalog in place of the slice.
4. The collector deletes the file on the storage nodes, once no tablet, backup or running read needs it.

After a failure or a crash before step 3, the collector deletes the object, and the server tries again. A server moves one slice at a time.
When a window expires, its object is deleted unread. A server with 2,000 tablets moved 80 windows of 10 KB a second to a bucket on the same, busy machine
(`BenchmarkTieringOfAFullServer`, one run). The customer's server closes 2,000 in 5.3 days.

In 400 days of `tern bench history` with tiering, each byte was rewritten 3.1 times, the worst day compacted 8.1 days' ingest,
the files took at most 1.097 times the live data, and a scan of the last day touched at most 8 files.
