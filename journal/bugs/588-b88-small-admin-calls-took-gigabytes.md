# B88: One ListTables or CreateTable took gigabytes, and one AlterTable half a minute

## How it showed
A `ListTables` with a parent of 15 MiB took a server to gigabytes. A table with the largest families and 40,000 tablets did that to the master. 100,000 new families in one call kept the master busy for 36 s.

## Cause
The parent's name is copied into that of each table, and the families into each tablet's row. The limit on families was checked only after all the changes, each of which moves the others.

## Fix
Each has a limit, which is checked first: 512 bytes for the name of an instance or a cluster, 256 MiB for a new table's families times its tablets, and 1,000 changes in a call. Making the rows in batches would not have been enough, since the master also reads them all to assign them.

The rest came later: see below.

## Test
`TestBugListTablesSwellsParent`, `TestBugCreateTableSwellsMaster` and `TestBugManyFamiliesTakeQuadraticTime`.

## Cost
Calls beyond those limits are refused.

## Second review
A table could get its tablets first and its families afterwards. A change that makes the families grow beyond 16 KiB is now held to the same limit, at the cost of one search
of the table's rows. Without that, `TestBugAlterTableSwellsServer` fails: its change had not ended after 40 s, and the table could not be changed again.

The limit for a new table broke `copy-in`: see B30.

The limit is for each table, and splits are not held to it, since a table that may not split would fail in worse ways. Two tables of 2,001 tablets with
121 KB of families took a node to 2,608 MiB, since each tablet decoded its own copy. Now equal lists of over 1 KiB share their memory, at the cost of a SHA-256 for each decoding,
and a master makes new rows 16 MiB at a time. `TestBugEachTabletHasItsOwnCopyOfLargeFamilies` and `TestBugManyTablesWithLargeFamiliesSwellNodes` show that.
The second test had twenty tables, but passed at its rig's deadline before they were made, and at any other error too. It now has four, twice what showed the bug, and each must be made and read.
With `GOMAXPROCS=32` on three cores it took 84 s. The server had 1,244 MiB after the first table and 1,266 after the last, and the master 1,040.

The stored rows still have a copy each. So the limit stays.
And a master holds the encoded rows of all its calls to servers: four such tables made at once on four servers took it to 2,948 MiB (`TestBugAssigningLargeRowsSwellsMaster`). See the last section.

With their limits taken out, `TestBugListTablesSwellsParent` and `TestBugCreateTableSwellsMaster` reached 3,084 and 3,466 MiB.

At b563722 the test of sharing fails, and so does that of many tables, with 2,649 MiB at the second table.

The test of many tables is as strict with four as with twenty, at which it stopped at the first error. Run again by another reviewer against the program of b563722, it failed at the second table, with 2,591 MiB of 1,728.

## The rules of a copy that has split

**How it showed.** `copy-in --keep-rules` failed at its last step, if large rules met a draft that had split into thousands of tablets.

**Cause.** It restored the table without rules and then altered it, and the limit refuses that change.

**Fix.** The request to restore carries the rules, so the table's rows are written once, with them. A restore has never been held to the limit, and only the cluster's admins may ask for one.
An older master ignores the new field. `copy-in` sees that, and alters the table as before.

**Test.** `TestBugACopyThatHasSplitIsRefusedItsLargeRules` failed before. It now also checks the rules.

**Cost.** One new field in the request. The master assigns such a table with its large rows. A table that an older master has restored can still be refused its rules.

**Second review.** Nothing broke. The new client copied a table with six kinds of rule into real clusters of this version, of 08f3583 and of 7b6468c. Each copy had the rules, and the same cells as its source:
at once, after some had expired, when copied in after that, after a compaction, and with the rules lifted. A copy without rules kept every cell. 54a231f was not tried. The test fails if the master ignores the new field.

## Assigning large rows

**Cause.** The master kept the contents of the rows that it assigns undecoded, to save memory. So each had its own copy of the families. It then encoded up to 64 MiB of them for each server, for all at once.

**Fix.** Contents of over 8 KiB that are mostly families are decoded, and so share them. Calls of over 256 KiB take a share of 64 MiB, from before they are encoded until they have been sent.
The wait for the answer, which may be a whole replay, holds none. Rows with no log to replay go 8 MiB to a call. A call carries only the definitions of its own rows' tables. No format or protocol has changed.

**Test.** `TestBugAssigningLargeRowsSwellsMaster` has lost its mark, and the master took 598 MiB. It used to stop after 40 s, and could pass before a table had been assigned. Now all four must be made.
`TestBugUnreadRowsEachHaveTheirOwnFamilies` is quick.

**Cost.** A server that hangs while a large call is sent to it can delay other large calls until it is found silent, after 10 s. Small calls, and those for the catalog's tablets, never wait.
The master encodes each row once more, to learn its size. That was not measured. It still holds the rows of all unserved tablets at once, less their large families: see B83.

**Second review.** Making tables is not slower. In two runs each on busy cores, one of 1,001 tablets with the largest families took 19.7 and 10.8 s before, and 14.4 and 9.7 s after. The test is long because it now waits for all its tables.
With such a table on four servers, one was killed and another paused 4 s later. All tablets served again after 14 s, and in a second run 16 s.

## Many tables at once

**How it showed.** 64 calls of 121 KB, each for a table of 141 tablets, took the master to 2,779 MiB.

**Cause.** Each call made 16 MiB of rows, with no limit on the sum.

**Fix.** Batches of over 256 KiB take a share of 32 MiB, from before they are made until they are committed.

**Test.** `TestBugManyCallsToCreateTablesSwellMaster` failed before. The master now takes 1,084 to 1,186 MiB. The test watches the first 20 s, and does not wait for the tables.

**Cost.** Large tables wait for each other, and so for a part of the catalog that only another needs, until that call gives up: at its deadline, or with none after a minute without progress. Backups and restores, which only the cluster's admins may ask for, take no share.

**Review.** A wait for room counted as progress, also if the call's own batches held that room. So a table of three large batches whose commits hung never gave up, and kept all other large tables out.
The wait now counts only while the call holds none: `tables.TestBugATableThatWaitsForItsOwnRoomNeverGivesUp`, which failed before.
