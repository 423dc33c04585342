# B52: recovery after a power cut grew with the square of the backups

## How it showed

With 850 tablets in the catalog, as at 1.2 million tablets, and two backups, the table was served again 125 s after a power cut. With six backups, nothing served after 150 s.

## Cause

Every change to one of the catalog's tablets listed the rows of all of them from etcd, and made every node's mirror sort and copy them all. A recovery changes each twice.
And each backup added as many tablets to the catalog as its table had.

## Fix

- A change reads only the rows that it replaces, and a look-up only the row that it wants. The first row of a change is read last, so that an earlier attempt which lands meanwhile is not taken for a conflict.
- After it has copied its records, a mirror waits a millisecond for every 64 of them. The changes that come meanwhile share the next copy.
- A backup keeps every 32nd cut of its table, and a tablet of the catalog that holds only a backup's rows splits at 32 times the usual size.

## Test

`TestBugBackupsDrownEtcd` now keeps 30 backups, where it kept 2. On three cores the catalog had 1,690 tablets, and the table was served 17 s after the power cut (one run). Its tablets hold one row each, not 8 MiB.

Two tests count the work. Without the fix, `TestBugAChangeToOneRootReadsThemAll` read 1,445,000 rows for 850 changes and look-ups, and copied the mirror 850 times; it allows 1,700 and 26.
`TestBugABackupAddsAsManyRootsAsItsTableHas` found 84 tablets, and allows 6. `TestAChangeThatLandsWhileItsRootsAreReadIsNoConflict` checks the order of the reads.

## Cost

A mirror of 1,700 records lags up to 26 ms more. A backup's rows are written to, and read from, fewer servers. A restored table begins with the backup's large tablets of the catalog, which then split by size.
Backups that an earlier version made keep their cuts until they are deleted.

## Second review

`TestBugBackupsDrownEtcd` is stricter with 30 backups than with 2, and its limits are unchanged. On three cores that also compiled it took 46 s, and the table was served 12 s after the power cut, of 60 allowed.
Sharing those cores with two other clusters, it took 60 s and 15 s; with the linter and other tests, 82 s and 14 s. The rest of the fix was only read.
