# B546: one slow flush of the catalog makes a trim begin again

## How it showed

Runs with 1.2 million tablets showed it for half a minute after every tablet was flushed. It was K44.

## Cause

A server that has let tablets go has the whole catalog flushed before it trims. A flush says nothing until it ends, so one of over 10 s counts as frozen, and all are asked for again.

## Fix

The server waits while the tablet's owner answers a probe every 5 s. A frozen one is given up after 10 s, as before, and a flush that is stuck after a minute, so that it is reported.
Flushing only the parts with the departed rows was rejected: balancing scatters those, and it changes what a lost log of the catalog can cost.

## Test

`tabletserver.TestBugOneSlowTabletOfTheCatalogFailsTheFlushOfAll`. The large run was not repeated.

## Cost

The trim still waits for the slow flush itself. A stuck one is reported after a minute, not 10 s.
