# B1000: frequent compactions let no erasure end

## How it showed

A program dropped a device every 2 s, and compacted its rows each time. After 150 s none of its 57 drops was called erased. All were 35 s after it had stopped.

## Cause

Each request ended the table's run, and began one that took in its work. A run needs several rounds of collection, which at 900 TB take many minutes.

## Fix

The oldest run goes on. Later requests share one more, which also begins at once, and which ends only after the oldest, since their records in etcd are the same.

## Test

`sim.TestBugFrequentCompactionsKeepEveryDropFromBeingErased`.

## Cost

A table can have two runs for requests, so some indexes are read twice.
