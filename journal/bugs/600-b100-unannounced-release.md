# B100: a tablet that was released unannounced had no owner for 10 s

## How it showed

After a deposed master's late order to release a tablet, its reads and writes waited up to 10 s, with every node running.

## Cause

Nothing told the leader, which found the tablet only in its regular search of the catalog.

## Fix

A server counts such releases in its report, which it sends at once, and the leader searches when the count rises.

## Test

`TestBugATabletThatIsLetGoUnannouncedWaitsForTheNextSearch`.

## Cost

A new field in the report, which older masters ignore. A move through the master now causes a search of the catalog. That was not measured.

## Second review

In the simulation a tablet was released unannounced: alone, after another, just after a failover, with a lost poll, with a lost answer from the catalog, and by a caller that hung up. It was served within a second each time.
