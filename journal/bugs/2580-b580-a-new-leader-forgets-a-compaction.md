# B580: a new leader forgets what `tern compact` had left to erase

## How it showed

A review of the fixes of B92 and B561 suspected it. In a simulation, the masters restarted just after `tern compact`, and a tablet went on beginning at a deleted row.

## Cause

Three steps follow the command's answer: cuts move, the catalog is compacted, and tablets leave shared files. Only the leader's memory says that they are due.

## Fix

The key `erasures/ID` is written before the answer. A new leader takes all three steps again for each such key. It is deleted once the first two are done and the collector has no file left to purge.
It is not in the table's record, whose revision guards other changes, nor in the saved copies of the records, so a recovery from those may lose it.

To take the steps at the start of every term would rewrite every partly dead shared file after each failover. To take them before the answer would have each call wait for the collector's rounds, which can be held.

## Test

`sim.TestBugANewLeaderForgetsWhatACompactionHadLeftToErase`, and the case "a new leader" of `sim.TestBugACompactionLeavesDeletedBytesInASharedFile`.

## Cost

Two writes to etcd for each `tern compact`, and a read at the start of each term. While a backup keeps a partly dead shared file, the key stays, and each new leader repeats the steps.
