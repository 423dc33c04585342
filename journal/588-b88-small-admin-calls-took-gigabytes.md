# B88: One ListTables or CreateTable took gigabytes, and one AlterTable half a minute

## How it showed
A `ListTables` with a parent of 15 MiB took a server to gigabytes. A table with the largest families and 40,000 tablets did that to the master. 100,000 new families in one call kept the master busy for 36 s.

## Cause
The parent's name is copied into that of each table, and the families into each tablet's row. The limit on families was checked only after all the changes, each of which moves the others.

## Fix
Each has a limit, which is checked first: 512 bytes for the name of an instance or a cluster, 256 MiB for a new table's families times its tablets, and 1,000 changes in a call. Making the rows in batches would not have been enough, since the master also reads them all to assign them.

Nothing yet compares the families' size with the number of tablets when a table is altered or split.

## Test
`TestBugListTablesSwellsParent`, `TestBugCreateTableSwellsMaster` and `TestBugManyFamiliesTakeQuadraticTime`.

## Cost
Calls beyond those limits are refused.
