# The main job, and its target

## Problem

A general store can be tuned for ever in every direction. We needed one job to judge every decision by.

A fleet of devices sends readings, keyed by device and time. Each must be stored durably, while dashboards scan one
device's last day. **The number is readings a second on a fixed set of cores, with one day scan for each 400 writes,
while scans stay under 10 ms and write batches under 50 ms at the 99th percentile.** [docs/workload.md](../docs/developing/workload.md)
defines it exactly.

The target is one customer: 40 million devices that report every 20 s, so 2 million writes and 5,000 scans a second,
with 900 TB of history in 1.2 million tablets on 600 servers. We want ten times what HBase does on the same cores.

## What the numbers say

| | a cluster | a server | a tablet |
| --- | --- | --- | --- |
| writes a second | 2,000,000 | 3,333 | 1.7 |
| history | 900 TB | 1.5 TB | 750 MB |

- **No tablet is ever idle, and none is busy.** Whatever is paid per tablet is paid 2,000 times on a server. So tablets
  share the log, the memory budget, the file of a flush and the write to the catalog.
- **Every flush covers its tablet's whole range,** since every device reports. Levelled compaction would rewrite all
  history for ever, and no filter on rows or prefixes can excuse a file from a scan.
- **Eleven rows are read for each one written.** A scan has to cost far less a row than a write.
- **Stored bytes are the largest bill.** A reading is 96 bytes and holds about 14 of information. Two bytes of
  bookkeeping for each cell would be an eighth of all disks.

## Options

- **Consensus for each range.** At 1.2 million ranges that all take writes it means 1.2 million logs or a layer to multiplex them, three
  servers doing each flush and merge, and data copied at each move. We did not build it, so that is reasoning and not measurement.
- **Bigtable's shape:** sorted tablets with one owner each, over a replicated file service. That is 600 logs.

## Choice

Bigtable's shape. Left out on purpose: SQL, transactions across rows, consensus for each range, and any disk on a table server.

## Wrong guesses

These sums count rows and tablets. At full size what gave out was calls ([124](124-a-thousand-nodes.md)).
