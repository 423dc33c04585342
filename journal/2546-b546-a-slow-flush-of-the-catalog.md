# B546: one slow flush of the catalog makes a trim begin again

## How it showed

Runs with 1.2 million tablets showed it for half a minute after every tablet was flushed. It was K44.

## Cause

A server that has let tablets go has the whole catalog flushed before it trims. A flush says nothing until it ends, so one of over 10 s counts as frozen, and all are asked for again.

## Fix

None. Two were worked out and not built. Waiting while the owner answers probes would wait without end, and without a warning, for a flush that is stuck. Flushing only the parts with the departed rows gains little, since balancing scatters those, and changes what a lost log of the catalog can cost. Neither lets the trim come before the slow flush ends.

## Test

`tabletserver.TestBugOneSlowTabletOfTheCatalogFailsTheFlushOfAll` is the expected failure. The large run was not repeated.

## Cost

None.
