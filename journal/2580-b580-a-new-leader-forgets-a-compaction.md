# B580: a new leader forgets what `tern compact` had left to erase

## How it showed

A review of the fixes of B92 and B561 suspected it. In a simulation, the masters restarted just after `tern compact`, and a tablet went on beginning at a deleted row.

## Cause

Three steps follow the command's answer: cuts move, the catalog is compacted, and tablets leave shared files. Only the leader's memory says that they are due.

## Fix

None was built. To take the steps at the start of every term would rewrite every partly dead shared file after each failover. To take them before the answer would have each call wait for the collector's rounds, which can be held.
It takes a mark in the table's record, set before the answer and cleared once the last file has gone.

## Test

`sim.TestBugANewLeaderForgetsWhatACompactionHadLeftToErase` is the expected failure. It shows the first step only.

## Cost

None.
