# Getting out of a full cluster takes room

## Problem
Dropping rows flushes and writes to the catalog. Recovery writes files. Even a read needs an open log segment. A cluster
that takes writes until its disks fail can do none of these, and stays full.

## Options
- Let storage nodes refuse appends. The write is then already in the log's queue: it hangs, or its outcome is unknown.
- Let nodes say that they are full while they still have room, and have servers refuse before they log anything.

## Choice
The second. A node's condition travels in its record in etcd, which every server follows anyway. The reserve goes by
priority: compactions and repairs stop first, then flushes, and logs and the catalog last.

A log byte counts twice, because it is freed only after it has been written again as a file. Without that, a log larger
than the reserve could never be flushed or recovered. While the cluster is full, servers keep their logs to 1 MiB, which
gives that room back. With `--capacity 96MiB` and values that do not compress, the nodes first said that they were full at
44 MB, and stayed so at 85.6 MB, having found room four times between.

A failed write or sync is announced the same way. Neither condition makes a node refuse a log: it is left out only if two
others are well. So a hiccup on two nodes of three does not become an outage.

An append that finds no room at all waits, since failing would take the segment's pings down with it. We filled three
small file systems to the last byte from outside, under writes. Reads went on, one write in flight hung, later ones were
refused, and all was well again 2 s after the room was given back.

## Wrong guesses
- We expected dropping rows to free their space. The cluster stayed full: one flush writes one file for many tablets, and the
  neighbours kept every file alive. `TestFullCluster` waited in vain. A full cluster now has sparse files vacated at once,
  and only as many at a time as there is room to finish.
- That still freed next to nothing, because the size of a cut slice was guessed from its keys: dropping the prefix `1`
  from `["", "2")` looked like 2% of it, and was half. Dropping rows now measures. Writes resumed 0.6 to 0.9 s after the drop.
