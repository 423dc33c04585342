# B1114: a sound row is called damaged

## How it showed

An independent test of the core booted the storage nodes before their disks were mounted, and later on their own. All 12 increments that waited through that were refused for good,
with "the row's stored data is damaged". Nothing was. The project's own check of the promises met it too.

## Cause

A read of a file was `errs.Corrupt` if every node said that it had no copy, even from an unconfirmed folder. A change that must read its row makes that a final refusal.

## Fix

A copy that is missing, short or wrong on an unconfirmed folder is out of reach. The read says so until the folder is confirmed or the disk is back.
All reads of sorted files pass this one place, so it also mends the others that act on `errs.Corrupt`: the catalog's damage in the status, a drop's widening of its range, and the guessed sizes after a split.

The other places that call something damaged were read. The bucket's client takes only the store's own "no such key" for a missing object. The check tells missing from out of reach.
A replay retries whatever the error. `tern accept-loss` counts an unconfirmed folder as empty on purpose, since it is a person's word.

## Test

`sim.TestBugARowOnUnmountedDisksIsCalledDamaged`.

## Cost

A file that is truly lost is called so only after `tern forget-disk`, if one of its nodes has a new disk. Until then its writers wait.
