# Which scans of the last day read the bucket

## Problem
A scan of the last day must not read the bucket. [370](370-tiering-by-age.md) tested a range with two times in it, and a filter on timestamps.
`TestEveryWayToScanADevicesLastDayLeavesTheBucketAlone` and its neighbours try the other ways, with no cache and the bucket down. These failed:

1. Keys whose time falls, from the device's prefix to a day ago. The range's start had no bytes after the anchor, so the bounds were not consulted.
2. From a day ago to the next device's binary key, if adding one to the device carries into a second byte.
3. Newest rows first with a limit, in every layout. The merge opens all its layers before it yields a row.
4. A filter on timestamps, if a slice in the bucket has deletes and a recent slice of other rows lies before it, as after a merge of tablets.

From a day ago to the end of the prefix already passed.

## Options
For the third. These were weighed, not measured.
- **Let the merge open each layer only when it reaches that layer's first possible row.** That would help tables without a bucket too, but changes the path of every read.
- **Cut the range where the bucket's rows may begin.** A scan already opens the ranges of a set one after another.

## Choice
The second, for tiered tables only. A wrong cut costs a read of the bucket and never a row. For the first two, the catalog's bounds now use the fact that every row has the anchor,
which the footer's bounds cannot. For the fourth, deletes are read only if an older slice of the same rows has wanted cells.

A range from `truck-7#FROM` to `truck-8#` still reads the bucket, since `truck-70#` lies in it. [The page on tiering](../docs/operating/tiering.md#scans-of-recent-rows) lists the rest.

The tiered run of 370 missed two limits, and was made before the last change of policy in [362](362-history-on-a-cluster.md). We ran the same command again, once before
these changes and those of [470](470-windows-for-wide-rows.md) and [471](471-a-bound-for-dropped-rows.md), and once after. Both had 8 cores that also ran tests, and their folders in memory.
Each checked 470 million rows and found none wrong. [The results](../bench/results/tiering.jsonl) have every figure.

| | wanted | in 370 | before | after |
| --- | --- | --- | --- | --- |
| rewrites of a byte | 3.5 | 3.33 | 3.06 | 3.06 |
| peak space | 1.10 | 1.088 | 1.094 | 1.097 |
| worst day | 10 | **10.9** | 8.0 | 8.1 |
| most files in a scan of the last day | 8 | **9** | 8 | 8 |
| most days on the storage nodes | | 16 | 12.1 | 12.0 |
| most slices in the tablet | | 82 | 94 | 94 |

The peak has little to spare. It counts a window twice from its upload until the collector's next round, and a second is 0.4 days here.

## Wrong guesses
- That only scans which name no time were affected. The first two name one, and falling times are the usual way to read the newest rows first in Bigtable.

## Later details, as of cluster version 7

A scan of a time within `--tier-after` reads nothing from the bucket, not even a footer. The catalog has each slice's range of times, so that holds after a restart too.

| the scan | reads the bucket |
| --- | --- |
| One device, from `truck-7#FROM` to `truck-7#UNTIL` | no |
| One device, from `truck-7#FROM` to the end of its prefix. If the time falls, from its prefix to `truck-7#FROM`. | no |
| The same up to the next device's key, if devices are consecutive binary numbers of one length | no |
| Any rows, with a filter on timestamps, unless that is inside a condition or follows a limit on a row's cells | no |
| One device's prefix, newest rows first, with a limit | only if the storage nodes do not have more of its rows than the limit, as for a device that has fallen silent |
| Keys that begin with the time: from a day ago with no end, or newest rows first with a limit | no, with the same condition on the limit |
| From `truck-7#FROM` with no end, or to `truck-8#` | yes. The range can hold the old rows of other devices, such as `truck-70`. End it at the end of the prefix, or add a filter on timestamps. |
| Several devices in one range, with no filter on timestamps | yes, even if it is reversed and has a limit |
| One device's prefix with no limit, or with a regular expression for the times in its keys | yes, even if the client stops reading early |

To keep this true, these slices stay on the storage nodes:

- One with a timestamp in the future, until that is old too. A device whose clock is a year ahead keeps its tablet's windows there for a year.
- One with a time in its keys that is still recent, though the timestamps are old. That is judged by comparing it with the recent slices, and can be missed at the edge of `--tier-after`.
- One with deletes of single rows or cells, until those were written `--tier-after` ago, and no older slice has a recent timestamp.
- One with too few rows, about 16, to show where the time is in its keys.
