# The record of drops, and lists of thousands

## Problem
Nothing recorded a drop. And each range was a call, a pause of its tablet and a write to the catalog: 5,000 devices took over 200 s.

## Options
For the record:
- **A hidden table.** It has no limit, and could be backed up. But a drop is the way out of full disks and of a damaged file, and would then need a write.
- **The event log.** It forgets by count, whatever has been erased.
- **etcd, bounded.** When it is full, refuse drops, or forget the oldest of all, or the oldest of the table that has most.

For lists:
- **Many calls at once.** A tablet commits those that wait together, but each still takes a ticket and a search of the catalog, and would be a record.
- **One order with a set of ranges.**

## Choice
etcd, with 8 MiB, and the largest table forgets. MQTT bridges drop rows all day, and must not push out the auditor's lines. What is forgotten is counted in one summary for each table, which is erased as a drop of all keys.
The record is written before the first order, so a master that dies cannot hide a drop, and again when it is complete. That adds two writes to etcd to each drop. They do not make the saved copy of the masters' records out of date, or it would be rewritten all day.

What may still hold the rows is worked out when somebody asks, from the times of backups, points and generations. Nothing records which table a bridge uses for dead letters, so any table of that shape is named.

An order has a set. A tablet keeps 32 KiB of dropped ranges, so 5,000 in one tablet would have waited for seven rewrites of it. A list may therefore take 512 KiB at once, at a tablet that has caught up, which then rewrites its slices once.
`Set.Without` and `Contents.Without` were quadratic, and are not now. `Client.DropRows` no longer turns many single keys into row deletes ([B165](bugs/665-b165-many-keys-took-quadratic-time.md)), which would have had neither a record nor a deadline.

A line of a list that has a quotation mark, a comma at its end or an invisible character is refused, not cleaned. It would match no row, and the record would then call a device erased that was never dropped.

On a busy machine, 5,000 scattered devices of 100,000 took 0.2 to 0.9 s from the command line in 14 tablets, and 0.2 to 2.3 s in 1,024, in three lists each, the last with a change stream.
Single drops, one after another, went from 60 a second to 32 in one pair of runs, and from 20 to 19 in the next. That is too noisy to give the record's cost, which may be half.

## Wrong guesses
- That a backup from after the drop is clean. It hides the rows, and pins their files.
- That `tern table drops` should list all tables that have had the name. After a restore under the old name, it would say `erased` of rows that are back. Only `--since` does that, and marks them.
