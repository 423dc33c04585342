# B117: etcd's log is not bounded in bytes

## How it showed

It is what is left of B18. The admin of one table alters a large definition in a loop. etcd's database stays small, but its log takes gigabytes of each master's disk and memory.

## Cause

etcd makes a snapshot every 10,000 entries and keeps 5,000 in memory, whatever their size. A master that starts reads its log whole, and so does the leader that it asks.

## Fix

None yet, and none was tried. Smaller counts would make more masters give up their vote when they return (B68). To avoid it, give the right to administer a table only to callers that you trust.

## Test

`etcd.TestBugTheLogIsNotBoundedInBytes` is expected to fail.

## Cost

None.
