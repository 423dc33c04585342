# Record: the speed of the off-site copy

All runs are of `test/offsitebench`, on one machine, against versitygw with 30 ms added to each request.

## Very many full rows

The target is to serve 120,000 tablets with full histories within 120 s, and a round in 5 s. The rows are forged: 60 windows and 5.4 KB each, whose slices all lie in links to one small file.
So this measures rows, and no reads of old data. Six servers, a master, three storage nodes and the bucket shared 12 cores. Each size was run once. The times include starting the processes.

| tablets | restore | first round, with all rows | a later round, after a write to each tablet | restore of that, with a replay for each tablet |
| --- | --- | --- | --- | --- |
| 30,000 | 12.6 s | 2.6 s | 0.6 s | 14.7 s |
| 120,000 | 49.9 s | 15.4 s | 1.2 s | 60.6 s |

## The table's size

The target is that tables of 2 and 20 GB restore within 20% of the same time. No disk at hand had room for 20 GB in four copies. Each table had 64 tablets, and 100 MB in its logs.

| cores | size | three restores, s | size | three restores, s | medians differ by |
| --- | --- | --- | --- | --- | --- |
| 6 | 0.2 GB | 1.4, 2.0, 2.1 | 2 GB | 1.6, 2.0, 2.6 | +4% |
| 32 | 0.4 GB | 2.0, 2.7, 2.8 | 4 GB | 1.9, 2.6, 3.6 | -4% |

## Under load

The targets are for 30 minutes at a million readings a second: an age under 60 s, or 15 s if asked, and p99 within 10%. With a bucket that hangs: throughput within 3%, and no more log.
These runs lasted 40 s, with 3,000 devices, `--log-bytes 256MiB` and the nodes on 12 of 32 cores.

| copy | runs | greatest age, s | readings a second | most log on a storage node, MB | batch p99, ms | scan p99, ms |
| --- | --- | --- | --- | --- | --- | --- |
| none | 3 | | 919,000 to 999,200 | 653 to 734 | 505 to 3,752 | 105 to 697 |
| every 30 s | 1 | 31.1 | 999,500 | 531 | 34 | 11 |
| every 5 s | 3 | 7.1 to 8.5 | 998,500 to 999,400 | 633 to 720 | 78 to 1,132 | 52 to 404 |
| the bucket hangs | 1 | | 992,700 | 698 | 1,026 | 107 |

**The tails say nothing about the copy.** The host was oversubscribed: the machine's cores waited for it over half as long as they ran.

One more pair ran for 25 s at 700,000 a second, with the nodes on 8 quiet cores that the bucket also used, and a shared disk. With a point every 5 s, a million readings took 4.09 CPU seconds against 3.74,
batch p99 was 20.2 ms against 17.3, and scan p99 was 6.1 ms against 3.4. So the target for p99 is not shown, and the only usable pair misses it.
