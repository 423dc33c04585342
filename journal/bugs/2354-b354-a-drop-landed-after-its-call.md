# B354: a drop of rows landed after its call had returned

## How it showed

An independent test of B235's fix let `DropRows` time out. Another client then read a row, which vanished within 0.1 s.

## Cause

That of [B235](2235-b235-a-write-appeared-after-its-call.md), whose fix covered only writes. A drop's terms are checked before its commit to the catalog, and reads went on during that.

## Fix

A drop is in flight like a write from its last check, and reads of its rows wait for its outcome once its terms have ended.

## Test

`TestARowDoesNotVanishAfterItsDropHasReturned`.

## Cost

While the catalog cannot commit, reads of the rows of a given-up drop wait with it.
