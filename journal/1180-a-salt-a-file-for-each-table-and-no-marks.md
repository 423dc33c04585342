# A salt in each checksum, a file for each table, and cuts with no marks

## Problem

Three bugs had one shape: stored bytes did not say whose they were, and Tern guessed.

- [B592](bugs/2592-b592-a-file-with-anothers-bytes.md). A section's checksums did not depend on the section, so a file in a bucket that was overwritten with one of the same layout gave the other's cells.
- B575. A file held several tables, so one table's backup kept another's deleted bytes.
- [B545](bugs/2545-b545-a-deleted-key-in-an-unmarked-cut.md). A split marked whether its cut was a row's key, and only marked cuts were moved off deleted rows. Many routes left a cut unmarked.

## Options

| for | option | finding |
| --- | --- | --- |
| B592 | Read the trailer, which names the file, before the first read of each file | A listing and a read more for each file, and a record of those that passed. It misses an overwrite after that. |
| | A checksum of the footer in the slice | It misses an overwrite once the footer is cached, which is for ever. |
| | Derive a salt from the file's name | Nothing to store, but a restore from the off-site copy renames files, and stored sections would need a second path. |
| | **A random salt in the slice, XORed into each piece's checksum** | Six bytes a slice. Old sections have the salt 0, so there is one path. |
| B575 | Rewrite a backup's files, or copy a table out of shared files before a backup | A backup would no longer cost only metadata. |
| | Keep a file open for each table until the flush ends | A prototype. A flush of 512 tables opens 1,536 calls to storage nodes at once. |
| | **Begin a new file when the table changes, and sync at most 16 at a time** | Batches were in the order of their tables already, but for compactions. |
| B545 | Mark more cuts | Each route needs its own mark, and cuts of earlier versions have none. |
| | **Judge each cut by the present rows alone** | A new leader needs no record of a half-moved cut. It undoes splits that were made ahead of a load. |

## Choice

The three in bold.

The salt is taken out of a piece when it passes, in the reader's own buffer. So the cache, merges and clients see plain blocks, and a stored block is still sent as it is.
The reader remembers which pieces of its window have passed, since a second XOR would put the salt back. `tern inspect` has no catalog, and takes the salt from the footer's checksum; a damaged footer then fails at the top index.

A flush also takes at most 16 tables, so that a paused tablet waits for one round of syncs.

Tests that were replaced, since they required that an empty tablet keep a cut: `TestBugACompactionMergesTheTabletsOfAnEmptiedTable` and `TestBugACompactionMergesEmptyTabletsWithConsecutiveStarts` became
`TestACompactionMergesTheTabletsOfAnEmptiedTable`, and `TestOnlyACutAtADeletedRowIsMoved` became `TestOnlyACutThatNoRowBeginsWithIsMoved`. Four others no longer expect the cut of an empty last tablet.

## Wrong guesses

- **That the collector's purge could go** once no file holds two tables. A restored table shares files with its source, and can keep a section that neither uses. Files of earlier versions are shared too.
- **That a cut of the catalog could simply be joined,** as it is once a table is gone. Two users relied on "no tablet lies across such a cut, or ever will". With only the join, a client that had heard of the cut
  failed to list the table's tablets until its deadline, in three runs of three, since nothing made it ask for the directory again. The master's `catalog.Rows` could return one row twice (by reading).
- **That `Straddles` was final.** A merge across a cut of the catalog is refused, but a delayed copy of that change could land once the cut has gone, behind the back of an owner that serves again (by reading).
  The owner now gives both rows new versions before it does.
