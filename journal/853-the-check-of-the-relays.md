# The check of the relays and the cache of locations

A reader who wrote neither went through the code. This was by reading alone, with no new experiment.

## What held

- **A share that is called refused never lands.** The owner remembers a delivery before it checks any terms, and calls a share off before it looks for it.
- **A forgotten share is unknown.** None is applied that lasts beyond `latest`, so `forgotten` bounds them all.
- **Readings stay lower bounds** through the relay's extrapolation, and an old count of arrivals only refuses.
- **Two senders' shares for one row in one delivery:** only the first is applied, and the other goes direct, whichever of them was given up.
- **A writer that gives a share up** abandons it before its caller hears, so its next write to that server goes direct and calls it off.
- **A hostile share** can spoil only deliveries of a table that its token may write.
- **The cache** drops a run at a split, a merge, a drop, or a move of the catalog's tablet, and applies the edits that came during a read.

## Findings

1. B130 can come back for shares. A stopping server breaks off calls between nodes. If a delivery is running just then, nobody is left to ask,
   and its writers get an unknown outcome where a direct write is refused. Nothing is lost.
2. The cache is bounded in tablets, and not in bytes. With keys of 4 KiB its 60 MB become 2 GB.

Both went to the author.
