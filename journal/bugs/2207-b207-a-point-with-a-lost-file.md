# B207: a point was confirmed though a file was missing or damaged

## How it showed

An independent test of suspected faults removed, cut or damaged a sorted file in the bucket. `sync` succeeded, and its point did not restore.

## Cause

A server believed for its whole life that the bucket had what it had once taken. Only the daily collection looked again, and only at names.

## Fix

Servers audit the files, log and rows that their parts name: a sample in each round, and all for `sync` and the collector, which also start a paced reading-through.
A lost object is sent again over whatever has its name. The collector's own search for lost objects is gone.

A listing by the leader was rejected, since a week of history has millions of objects that the newest point does not need.
So was reading everything before each `sync`, which would take days. In a large copy, damage that keeps an object's size is therefore found only when its turn comes.

## Test

`sim.TestBugASyncConfirmsNoPointWithALostOrDamagedObject`, `sim.TestBugRoutinePointsSendLostFilesAgain`.

## Cost

For each server: up to 32 requests a round, one for each of its objects at a `sync` or a collection, and up to 22 GB of downloads a day. A `sync` takes longer by those requests, and by up to 5 s.
