# A backup is a table that nobody serves

## Problem
A backup must share files, hold every write acknowledged before it began, and survive the death of whoever is taking it. A table may have
1.2 million tablets, so its list of slices cannot go into etcd. And the collector's proof was that a file only passes between the rows of one table.

## Options
- **A manifest in a file,** as HBase's snapshots have. It needs a format, a writer that is no table server, and a second way for the collector
  and `tern check` to find files.
- **Slices of the catalog's own files.** That copies a few hundred rows instead of a million. But every tablet must be flushed anyway, which
  is the larger part (below), and the master would have to read sorted files to learn what a backup needs.
- **Rows of the catalog under a new table ID.** Creating, dropping, tidying after a dead master, surveying and checking all exist already.

Only the last was built. On a shared, heavily loaded machine with three servers, each tablet having three slices and something to flush:

| tablets | backup | a plain flush | copying the rows alone | restore, until all are served |
| --- | --- | --- | --- | --- |
| 30,000 | 4.3 s | 2.2 s | 0.9 s | 2.7 s |
| 120,000 | 15.7 s | 11.7 s | 3.0 s | 11.8 s |

Bytes do not matter: 1,000 rows took 9 ms, and 10 million 14 ms. We have not run 1.2 million tablets. Flushing is shared among the servers,
but the rows pass through the master, which at this rate would take 30 s.

## Choice
Flush, then copy the rows. A row that is read any time after its flush lists all that came before, so nothing is locked and no tablet stops.
The flush comes before the record, so a tablet that cannot flush does not hold up the collector. A copy that overlaps a survey voids that
round, and the collector learns so from etcd: a lock in the master's memory would not stop one that has been deposed.

The catalog is cut for the copy as it is for the source. At 30,000 tablets copying took 1.8 s before that and 0.9 s after, in one run each.

## Wrong guesses
- That deleting a backup gave everything back. The catalog's tablets never merged, so each backup of 1.2 million tablets would have left about
  150 keys in etcd for ever. A cut at a row of a table that is gone is now removed: `mendCatalog`.
- That a restored table should keep its rules. A backup older than the age limit then comes back empty. Bigtable drops them, and an era (016)
  does that exactly: what had expired at the backup's horizon stays dead, and nothing more expires.
- That a backup need not say how it is encrypted. Google's Go client crashes if the field is missing.

## Later details, as of cluster version 7

- **Time** goes by tablets, not bytes: each is flushed, and its row of the catalog is copied. On one shared machine, 10 million rows in 5
  tablets took 14 ms, 30,000 tablets 4 s and 120,000 tablets 16 s, most of that in flushing. Restoring them took 30 ms, 3 s and 12 s.
  A tablet that is being recovered is waited for.
- **Space:** none at first. As the table's files are merged or expire, the backup keeps the old ones, each of them whole, even if other
  tables had most of it. While the storage nodes are full no backup can be taken.
- No file is deleted while rows are being copied. `tern check` reads the backups' files too. A cluster may have 1,000 backups.

**How it works.**

A backup is a table that nobody serves: one record in etcd, and rows in the catalog that have no owner.
`internal/master/tables/backups.go` says why the collector cannot take its files, and journal 151 what else
was considered.
