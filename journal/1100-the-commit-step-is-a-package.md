# The commit step is a package, and indexes the writes that were given up

## Problem

`tabletgroup.Group` had 143 methods and 322 lines of tests. The step that checks an attempt's terms, logs its record and fills the memtables was spread over five of its files, and could be tested only in a whole cluster. B620 hid there. Admission by time, named attempts and a change stream all have to change that step.

## Options

**The boundary.**

- An interface for each tablet, with the loop over a record's parts in the new package. That is an indirect call for each part, and the loop's prefetching needs the concrete types.
- An interface for all the tablets of one record (chosen): `Ready`, `Arrival`, `Prepare`, `Apply`, once each for a record.
- Callbacks fixed at construction, as in Pebble. They would need the record's parts passed as `any`.

**Finding the given-up writes of a read's rows.** The promise that a write never lands after its call has returned stays.

- Wait for all given-up writes of the table or the tablet. That needs no index. But a fleet writes every tablet, so a log that cannot be synced would stop all reads, which B353 had ended.
- Ask the memtables, which have the rows and their positions. They are not sorted until somebody reads them, and do not know who has given up.
- Sort each write's rows once. A read would still visit every write.
- Index every write as it commits. Calm writes would pay for each row.
- A B-tree from a library. Each row must then be deleted again, and the latest position in a range needs a walk over the range.
- A treap whose nodes carry the latest position below them (chosen). The first and the last row that is not durable, and the latest position, each take one descent. Nothing is deleted: an insertion cuts off the durable subtrees that it meets, and the root goes when all is durable.

**Who indexes.** A timer for each write costs calm writes, and misses cancellations. If the first read does it all, that read pays for the backlog. So a read does up to 2,048 steps, and leaves the rest to one goroutine.

**Cancellations.** A map from every attempt's name to its record would cost a relay's delivery two map operations for each share. So records are named only once the guard has counted a cancellation since they came.

## Choice

`tabletgroup/commit` states five invariants, and owns the commit lock, `late.History` and `late.Queue`, the log's record with its padding, the wait for durability, and the index. Its tests use a fake log. The group keeps what concerns tablets: gates, routing, row locks, cells' timestamps and memtables.

The rows that go into the log, and its trimming, had state of their own and became `logKeeper`. `Group` has 113 methods now.

Calm writes cost as before. With 10,000 calls of ten rows and 300 scans a second, the server's CPU for a row was 6,239, 6,486 and 6,263 ns before, and 6,350, 6,288 and 5,637 ns after, run in turn on a busy machine. The last run acknowledged 1.8% fewer rows in its eight seconds.

Where later work fits:

- `Pipeline.Begin` is the one entry of a direct attempt, and `Pipeline.commit` the one place where any attempt gets a position. A name can be claimed in the first, and a share's in the second.
- `Pipeline.append` builds the record's header under the lock, so a stream's stamp and batch go there. Tablets arrive under the same lock.
- `AwaitDurable` sees every write end, which is the pace that an admission would measure.

A relay's delivery now counts as given up only by the shares that are in its record. Before, a refused share counted too, and so did rows that were refused.

## Wrong guesses

- That a record could enter the index after its append. Its terms may run out between the check and the append, and a read in that gap would miss it. The record is therefore announced before the check, and a read waits for that one commit if it may be overdue. Taking the commit lock instead would put the read behind the whole backlog.
- That a cancelled attempt stays refused. One whose `Stop` has been renewed beyond its `Until` passes again once the guard has forgotten the cancellation. The model found that. Such work is stopped by ceasing to renew it, so the model does the same.

## Later details, as of cluster version 7

1. **`tern.Table.Write`** takes a batch. `client` finds each row's server in the `locate` cache, packs each server's
   share into one `block` (cells stored by column) and sends it with `wire.Write` over `rpc`. A Bigtable client's
   `MutateRows` joins here: `bigtable` lets it in (`admission`), decodes it (`rowcodec`, `translate`) and calls the same client.
   Calls that set cells of one row are first merged, whatever their connections, into one write for each owner.
   Each share passes through the client's queue for that server, where small ones share a call.
   The small shares of a batch for ten servers or more go through relays.
2. `rpc` waits for a core at the server's gate (`admit`), or refuses the call undecoded. **`tabletserver.write`** passes it to the data `tabletgroup`: the tablets that share one log and one memory budget.
3. **`tabletgroup.Write`** checks that there is memory, and each entry against its tablet's range and families. It refuses the entries
   of a tablet (`backpressure`) whose merging is behind. Then **`commit`**, under the group's commit lock, sees that the attempt has not been given up (`late`), queues the client's bytes as one record of the log
   and copies the cells to each tablet's memtable (`lsm/memtable`). Nobody can see them yet.
4. **`wal`** sends all that is queued, at once or on its beat, to the three `store` nodes that hold its open segment. Each appends, syncs the segment or its journal,
   raises a high-water mark and answers. The second answer makes the record durable, and so visible; the server replies.

So a write becomes durable in `store.appender.acknowledge`, on its second storage node. The server waits for that in `commit.Pipeline.AwaitDurable`, which calls `wal.Writer.Wait`.
If the caller gives the write up before then, reads of its rows wait too. `commit` indexes such rows once, so a backlog does not slow other reads.

In the background, a memtable **packs** its durable cells: it sorts and compresses them into an SSTable that stays in memory. A reading of
96 bytes then takes about 20, where it took 170. If a tablet is mostly read one row at a time and memory allows, its packed cells are rewritten in small blocks, which decode faster.

Later, when memory runs short or the log grows long, the tablet group **flushes**: it writes the memtables of several tablets as
sections (`sstable`) of one file (`files`), and commits to each tablet's row (`catalog`) a new slice and a new place in
the log. Segments that no tablet needs are deleted. When a tablet has too many slices, `compaction` picks some to
merge, by time window or by size, and `pacing` says how fast. Files that no row names are deleted by the master's `filegc`, and by nothing else. It also tells the
servers of files that are mostly dead, and the last tablets in them copy their slices out.

A conditional write, an increment or an addition to an aggregate is a `tabletgroup.Txn`: it locks the row, reads it, lets `update`
decide, and goes on at step 3.
