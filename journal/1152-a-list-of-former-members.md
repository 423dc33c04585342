# A volume lists its former members

## Problem

A volume had one slot for a former member. Members that left in turn overwrote it, so readers (B614) and the status (B604) lost sight of the only copies.

## Options

1. Allow one move at a time. That hides a file whose only two copies leave in turn, or leaves a last copy without repair.
2. Keep the slot, and recall the best node into it, as `replication/former.go` did. No single node need have every file.
3. A list.

## Choice

A list; a stored string reads as a list of one. A name leaves when the members have all that the listed nodes could give, and that node has been listed, or has been given up by `tern forget-store`, or the members have a sound copy of every segment and of every file that the collector found to be needed. A former member that is gone holds up no drain or balancing. `former.go` is deleted.

While no collection runs, a destroyed node stays in the status. A node that returns after its name has left is copied from, but not read from.

## Wrong guesses

That a single former member could be dropped once the other two members were listed, since each file was on two. One of those two may have been a disk that has been replaced since.
