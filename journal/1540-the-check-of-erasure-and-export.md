# The check of erasure, of the sieve, and of export and import

## Method

Clusters of three masters, three servers and four storage nodes ran as processes on a busy machine, some with a bucket in a mock. Batches were sent at a fixed rate, whatever the answers, while devices were dropped and tablets
were split, merged and moved. About every 15 s a node was killed or paused. Every write and drop was recorded with its times. Each value was random, and as soon as a drop was called erased, the storage nodes' folders and the bucket were searched
for its values. Before erasure that search found them in 9 to 42 files. These builds had `SiftFrom` at 1, 2 s between collections, and 45 s for the five days.

Six such runs, two before the changes below and four after, sent about 700,000 rows and made about 300 drops. Three had a second load beside them, which checks every scan.

## Verdicts

| promise | verdict |
| --- | --- |
| P300: no other row goes, nor one written since | **Held.** No row was lost, and none came back. |
| P300: the bytes leave the files, the bucket and the logs | **Held,** by itself too, with all files in the bucket and with tiering. So it did in a file of cluster version 6 that two tables shared. |
| `tern compact` erases in about a minute | **Broken** while requests kept coming: [B1000](bugs/3000-b1000-frequent-compactions-let-no-erasure-end.md). |
| P301: not called erased while a file has the bytes | **Held.** After `tern recover-master` it waited for the confirmation. |
| P301: on record, within a limit | **Held.** Of 101 drops in a full record 43 were forgotten, the first one's bytes went all the same, and another table kept its line. A list of three drops whose leader was killed failed, and was on record as incomplete. |
| P301: the record names the holders | **Broken** for a restored table: [B1001](bugs/3001-b1001-the-record-overlooked-a-tables-own-source.md). |
| P302: a restore gives its backup, and lists later drops | **Held,** in 31 restores during erasures, and from the off-site copy. `tern backup copy-in` lists none. |
| P302: a bad list drops nothing | **Broken** for a header or a second column: [B1003](bugs/3003-b1003-a-header-in-a-list-dropped-every-device.md). |
| The sieve deletes no live file | **Held.** `tern check` passed after the runs, as did 16 new seeds each of `TestSiftedSchedules` and `TestSiftedErasureSchedules`. Healing's digests met only those faults: no real disk was emptied. |
| Of many files the later wins | **Broken** once one was mended: [B1002](bugs/3002-b1002-a-mended-file-undid-later-ones.md). Afterwards 595,000 readings of 60 files were right after 16 kills and two mendings. |
| Shards and periods have each reading once | **Held,** through 41 kills of the command, with splits, merges and killed nodes. |
| `--max-future` refuses nothing that was acknowledged | **Held** for restores, `copy-in` and the off-site copy. If it is lowered during an import, that stops, and `--resume` leaves out those lines, and counts even the ones that are in. |

## A search that keeps the sieve

An erasure's first round listed every file ([1500](1500-erasure-by-files.md)), and so did that of any `tern compact`. The sieve hides three kinds of file that matter.

- A file of one section that is partly dead. The survey shows those without a listing: it forgets a file as soon as its cuts have met, and reads the index of any that is left.
- Garbage that was needed in the round before. The next sieve lacks it.
- One in 10,000 of the others, by chance, and other ones in each round. So a sifted search takes four rounds, most of which an erasure needs anyway. A shared file is then missed once in 10^16.

A digest of what was kept back would be exact, but backups name a file many times ([1380](1380-costs-follow-what-has-changed.md)). The gain was not timed at scale: a test requires only that no round lists all files.

## Many single keys

One run each, on a table of a million rows of 100 bytes. The old build had split it into five tablets by the end, and the new one had not.

| `Client.DropRows` of single keys | 5206ee07 | now |
| --- | --- | --- |
| 30 calls of 100 | 2.8 s | 14 s |
| 10 calls of 1,000 | 1.1 s | 21 s |
| 20,000 | 0.09 s | 7.7 s |
| 300,000 | 1.1 s | 43 s |

The results were right. We kept the slower way. Row deletes with a record would also need a compaction when they are due, and would reach a second site as plain deletes, with no deadline there.
A program that needs no erasure gets the old speed from a batch of `DeleteRow`.

## Sparse wide exports

A million readings with one of 1,990 columns each took 79 s and 1.9 GiB to Parquet, and 0.9 s to JSON Lines. We guessed that the rows of a group took the memory, but smaller groups made it 3.8 GiB: it is each writer's buffer for each column.
Pages now shrink beyond 128 columns. That gives 0.5 GiB and 49 s, and a file of 50 MB in place of 10. The time still follows rows times columns.

## Tests that the feature had changed

All are as strict. `fencing_test`, `guards_test` and `input_test` name the same rows as a set, where an empty range had meant all. The tablet's model now also drops several ranges at once. `rights_test` gains a call.
The moved mutant disables less than before, and all four cases of its test still catch it. Of `TestEveryStep`, a quarter of the blows at a compaction were run.

## A wrong alarm

With 45 s for the five days, two runs left drops unerased. A due run is replaced after that time, and an idle server kept its last segments for about a minute. With the replacement at an hour, two like runs ended.
