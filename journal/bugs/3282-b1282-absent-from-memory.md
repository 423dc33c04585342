# B1282: an instance or a table was called absent from memory

## How it showed

By reading, in the search for B1280, and then in unit tests.

## Cause

A gateway reads the instances' names again before it refuses one. If that read failed, it went by its watch, which may lag, and gave `FAILED_PRECONDITION` for a name that had been added. `ListInstances` left the name out.

The leader's views of a table's heat and tablets looked for the name in its last look at the cluster, which is one to three seconds old.

## Fix

The gateway says `UNAVAILABLE` if it cannot read the names. The leader asks etcd for the table.

## Test

`monitor.TestBugATableIsFoundBeforeTheNextLook`, and the end of `instances.TestARefusalRestsOnAFreshReadingAndStrayCallersCauseFew`, which used to require the lasting refusal.

## Cost

While etcd is away, a caller with a wrong instance name tries again until its deadline. Its calls are still never applied. A view of one table costs a read of etcd.
