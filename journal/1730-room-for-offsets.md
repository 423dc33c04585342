# Room for Kafka's offsets

## Problem

A copy carries a table's offsets in its definition, up to 640 KiB. The table's writers decide how many there are. Definitions share 32 MiB of etcd, and so do backups.
So a writer could [keep a point from being restored](bugs/3108-b1108-offsets-make-a-point-unrestorable.md), or use up all backups. Points that are already written must restore.

## Options

None of the first three was built.

1. **Write them back as rows at a restore.** No limit is shared then. But the companion has to be made, served and written before its table is shown, with a new stage that survives a crash. It does nothing for backups.
2. **A key of their own in etcd.** Lists of tables would stay small. But 1,000 backups are 640 MB, so it needs a bound all the same, and each reader of a definition must join two keys.
3. **Refuse the point.** One writer would stop the copy of all tables.
4. **Count them apart, and do without those that do not fit.** With 46 bytes of JSON for a position, 32 MiB is 730,000 partitions, and the leader decodes all records every 2 s.
5. **The same, with packed positions,** which take 10 to 17 bytes. A record with 10,000 is decoded in 2 ms.

## Choice

The fifth. Offsets are weighed at 16 bytes a position, about what they take in etcd or in memory, plus their feeds' names. Tables, backups and a point each have 32 MiB, or two million partitions.
Offsets of up to 16 KiB, or 1,000 partitions, have 16 MiB more. That is 1,000 backups, so no other table's offsets can cost such a table's backup its own.

The rule is applied where a record is stored, and so covers foundings, restores, copies and promotions alike. A record never loses offsets that it has.
A table without them is marked so, and its bridge stops and asks. Only etcd has the packed form: points, copies and the client's JSON keep their lists.

## Wrong guesses

- That offsets were the only way past the limit. A restored record also gains its origin, so a cluster that was just at the limit could not be founded again.
- That weighing the packed bytes would do. A position packs into three bytes and takes 24 in memory, so 32 MiB could have been 200 MB at each list.
- That room was all it took. The catalog read every table's record for each restored table's first rows, so the founding of 145 tables took 39 s. Restores and backups now name their table to it, and it takes 13 s.
