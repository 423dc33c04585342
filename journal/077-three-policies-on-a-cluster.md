# Three compaction policies on a cluster

## Problem
[018](018-which-slices-to-merge.md) chose its policy in a simulation that counted only bytes. It lets a tablet get eleven
slices deep, and nothing showed what that costs a scan, or what the usual policies would buy with their extra writing.

## Options
- **Ours:** merge only when over 11 deep, and take the merge in which the average byte's slice grows most.
- **Size-tiered:** merge four or more neighbours within a factor of two of their mean.
- **Levelled:** merge every four flushes downwards, until a level is ten times all above it. A level is one slice, since
  every flush spans the tablet and so overlaps all of the level below.

The rivals are in commit e26a392, `internal/compaction/rivals.go`. When one left a tablet over 11 deep, ours took over.

`tern bench fleet --seconds 25 --idle 2 --tablets 24 --server-flags=--buffer-bytes=8MiB`, with `--devices 1000 --rate 400000`
or `--messy --devices 400 --rate 100000`. That gave 68 to 80 flushes a tablet. One run each, on 12 cores of a shared machine.
A build with two more counters gave the flushes, the rewrites (bytes merged for each byte flushed) and the mean of files.

| | rewrites | disk bytes per byte | files a scan: mean | most | scan p50, ms | p99 | p50, no writes | stored B a reading | CPU s a million |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| fleet: **ours** | 1.61 | 2.24 | 6.2 | 12 | 1.71 | 7.2 | 1.46 | 16.41 | 7.9 |
| size-tiered | 2.51 | 2.96 | 4.7 | 11 | 1.74 | 5.9 | 1.24 | 16.42 | 8.5 |
| levelled | 6.40 | 4.78 | 2.9 | 12 | 1.79 | 9.6 | 1.36 | 16.41 | 9.1 |
| messy: **ours** | 1.85 | 3.20 | 6.9 | 14 | 10.1 | 21.8 | 9.8 | 37.94 | 27.4 |
| size-tiered | 2.69 | 3.73 | 4.9 | 11 | 9.7 | 21.1 | 8.4 | 37.95 | 31.2 |
| levelled | 6.46 | 6.16 | 3.4 | 12 | 9.5 | 21.5 | 8.8 | 37.97 | 41.9 |

## Choice
Ours stays. Size-tiered writes 17 to 32% more to the disks, and levelled about twice as much. For that they halve the files at
best, which moves a scan's median under load by 6% or less, and by about 15% with no writes. The p99s differ by less than we
would trust one run to show. Space is the same, since these workloads overwrite little.

All the blocks were cached. Where scans go to disk each file costs a round trip, and size-tiered would deserve another trial.

## Wrong guesses
- The simulation gave ours 0.95 rewrites in 60 flushes. On the cluster it took 1.6 to 1.85, in 70 to 78.
- That levelling would at least bound the worst read. Its worst read also touched 12 files.
