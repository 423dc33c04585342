# B1109: a catalog row is written and cannot be read again

## How it showed

An independent test of the limits changed a rule 2,000 times in a table with 57 KB of families and one dropped range, while `--compaction-rate` held merges back.
After its server's death the tablet was never served again: "decompressed size exceeds configured limit". Other tables' tablets waited with it.

## Cause

Each change added all the families to the row's retired rule versions, and only a merge took them away. The row was stored compressed, at any size, and the reader stopped at 100 MiB.
A recovery worker read all its rows in one step, and failed for all if one failed.

## Fix

- The reader takes 4 GiB, and lists of any length, where CBOR's default was 131,072. So a cluster in this state opens: one that version 7 had left so served the tablet 9 s after the upgrade.
- A retired version keeps only the families that have a rule, without their types. In the case above that is 20 bytes.
- Every 16th change of rules looks at the table's rows, and is refused while one has 256 versions or 1 MiB of them. A read passes through every version, so their number matters too.
- The catalog refuses a row that is larger than a cell.
- A worker passes over a row that it cannot use, opens the others, and reports the one.

[The other stored formats](../1731-writers-and-their-readers-limits.md) were gone through, and that entry has the options.

## Test

`tablet.TestBugContentsThatWereWrittenCannotBeRead`, `sim.TestBugChangesOfRulesGrowACatalogRowWithoutBound` and `sim.TestBugOneBadCatalogRowKeepsOtherTabletsFromBeingRecovered`.

## Cost

One change of rules in 16 reads the table's whole rows. A replica's rules follow its source, and are not refused.
A row that cannot be decoded still stops the collection of garbage for all tables, since it may name any file.
