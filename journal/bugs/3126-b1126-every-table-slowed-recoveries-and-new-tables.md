# B1126: every table slowed recoveries, drains and new tables

## How it showed

Independent tests of the core and of the limits filled a cluster with empty tables. Beside 4,000, on a link of 16 ms, a killed server's one tablet served after 107 s. Beside 6,000 a new table took 3.1 s, and a server took 116 s to hand over 4,100 tablets at SIGTERM.

## Cause

A search for orphans made one call to the catalog for each table, and every new table asked for such a search. A first fix had made 32 of those calls at once, which left their cost. A stopping server's tablets moved one table after another. The catalog read the records of all tables for each new one.

Creations also polled for their turn to take an ID, so among 500 at once one could be passed over for a minute, and fail.

## Fix

- One `catalog.List` answers for up to 1,024 tables that lie in one tablet of the catalog. It vouches only for a table whose rows it has seen to cover all keys. Any other is scanned by itself as before, so gaps, damage and drops are still judged in one place.
- Searches, sweeps, drains and the check of an unused log go by that. A drain moves 16 tablets at once, whatever their tables.
- A new table's tablets are dealt out directly. A search follows only if one overlapped, if something failed, or if the table is not served within a second.
- A table's first rows carry its name, so the catalog reads one record. Creations take their turns in order.

| empty tables | | before | after |
| --- | --- | --- | --- |
| 4,000, at 16 ms | a recovery | 107 s, and 2.8 s with the first fix | 0.3 s |
| 6,000 | a recovery | 3.2 s | 0.14 s |
| 6,000 | a new table | 3.1 s | 73 ms |
| 1,500 | a new table's CPU time | 1,242 ms with the first fix | 68 ms, and 66 in an empty cluster |

Each figure is from one run, and those after the fix are from three cores.

A search by ranges of the catalog's keys, with no list of tables, was the other way. It would also read every backup's rows, and could not tell a table with no rows from one that needs nothing.

## Test

`sim.TestBugEveryTableCostsTheMasterACall` counts the calls of a new table, a recovery and a stop.

## Cost

The collector still makes a call for each table in a round, and a search still reads all definitions from etcd. So does an idle leader, three times a second, for the console and to look for unfinished changes; its mirror of them could serve there. 100,000 tables were not run.

[A patch](../1740-a-mirror-of-the-tables.patch) has the leader follow the tables' records by a mirror. It was neither measured nor run on real processes, and so is not in the product.
