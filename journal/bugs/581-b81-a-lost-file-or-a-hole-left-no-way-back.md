# B81: a lost file of the catalog, or a hole in a log, left no way back

## How it showed

With every copy of one file of the catalog damaged, no tablet of any table got a server again, and no table could be made. With a hole in the middle of a dead server's log, none of its tablets was ever served.

## Cause

The search for tablets without a server waited for the rows of every table. A replay never skips a record, and `tern accept-loss` knew only the end of a log.

## Fix

- The search passes over the catalog's tablets in which a table's rows have no sound copy, and names the table in the status. Such a table can be dropped.
  Its drop takes the unused IDs on both sides too, since the lost file leaves the catalog only when all its keys are gone. No garbage is collected until then.
- `tern accept-loss SERVER` reads that server's sealed logs. Where every node that is not declared lost answers and lacks a record, it marks the rest of the segment as given up. A replay that is stuck there goes on.
- The catalog's log ends at its first hole instead, because later commits would not fit its rows. As for the loss of its end, every server is fenced, and the rows that they held are put back.

Nothing is given up until a person says so. The rows in a lost file of the catalog are not rebuilt from what running servers hold: without that file, older rows of tablets that have since been merged would return.

## Test

In the simulation: `TestBugALostFileOfTheCatalogLeavesNoWayBack`, `TestALostFileLeavesTheCatalogWithItsTables`, `TestBugAHoleInALogLeavesNoWayBack` and `TestBugAHoleInTheCatalogsLogLeavesNoWayBack`.

## Cost

A segment's record has the new field `GivenUp`. A server of an earlier version ignores it, and stays stuck at the hole. Tables get their IDs one at a time, and the drop of a table first reads two of its rows.

## Second review

In the simulation the leader was killed at each of its first 24 writes to etcd from the start of `tern accept-loss` for the catalog's log, and the command was repeated. No row was lost (`TestTheCatalogsLogIsEndedThoughTheLeaderDies`).
The drop of a lost table took no row of eight tables that were made meanwhile (`TestTheDropOfALostTableSparesThoseThatAreBeingMade`).

Reading found that heirs share the segments of a log. So one of an earlier version could replay the catalog's later segments, while a newer one stopped at the hole.
A plan now leaves out the segments that were given up whole (`assign.TestBugAnOlderHeirIsGivenASegmentThatWasGivenUp`, which failed before). That was not run with an old program.
The command's help said that only the damaged records go. It now says that sound ones after them go too.

The plan's leaving out of segments that were given up was only read. It cannot catch a sound segment, since none begins at position zero.

A further reviewer ran 64 cases in the simulation. Each of four segments of a data log was zeroed from its start, or from 1%, 50% or 90% on. So were all later ones too, or the leader was killed
during or just after `tern accept-loss`, or all servers just after it. Every row of the other segments was served, also after a power cut. In six cases the command found no hole, and every row was served.

It was also run on real processes, with a server of 7b6468c as the only heir. That server recovered a data log of which one whole segment had been given up. At a hole within a segment it served nothing, as the cost above says.
After a hole in the catalog's log it served no table, and where a whole segment was gone the status said to upgrade it. It gave no wrong answer, and once it was upgraded all four cases served every row that was written outside the hole.
