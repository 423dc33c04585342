# The master's rounds, and how a stream begins and ends

## Problem

A reader may take a batch only when no earlier one can still arise, in any of 600 logs. The master must prove that watermark without trusting a clock,
through changes of leader and through etcd losing its last revisions. It must also make and drop the hidden tables, and leave nothing behind whenever it dies.
[The design](../docs/design/streams.md) has the result. These choices were argued and simulated; only the last table was timed.

## Options

| question | taken | not taken, and why |
| --- | --- | --- |
| Rounds that overlap | Each log has the last round that it has answered, and the watermark is the least. A log that is new in a list starts at the round before, which it must have read. | A queue of rounds, each with its list. It grows while one log is slow. |
| When readers hear of the watermark | From the leader's memory, as soon as the last log has answered. | With the next stored round. That adds a second, and the goal is two. A watermark stays true if the leader forgets it. |
| Releasing the logs after a disable | Rounds go on while any server reports that it holds its log. | A stage "ending" with a last round. It needs a record, and old records may lack the stream while tablets still have it. Their logs would be held for ever. |
| What is anchored | The ceiling, ahead of need, and every change to the set of layouts. | New generations alone, as first designed. A stream's **end** matters too: servers discard its records, and if etcd then went back, the stream would return with a gap. |
| A recovery from old records | A stream whose ID is from before the loss is read as broken. | A mark written during the recovery, which needs a second place in the code that restores. |
| A broken stream | Its record stays, and the status asks for a person. | Deleting it. Nobody without a running reader would hear. |
| The stream's age | The time since the watermark's round began, on the leader's monotonic clock. | The time less the watermark. Stamps skip up to 20 s at each restart, and stay ahead for as long as a wrong clock was. |
| A round's step while stamps are ahead | 50 ms above every counter heard. | One microsecond. It covers only one batch of each log in a round. |
| A sealed log that is done | A flag in its incarnation's record. | The leader's memory. The collector needs it too, and each new leader would read the log again. |
| Partitions | 2.5 times the root of the servers, cut at tablets. One weight, the greater of rate and share of tablets, decides splits and merges. | A fixed 64. Three servers would write 192 pieces a second for a table that needs 15. |
| A table's own admin and its size limit | Only the cluster's admin may enable a stream on such a table. | Counting hidden tables against the limit. The stream would fill the table and stop its own writes. |

## Choice

The master keeps nothing but caches in memory: one loop compares each stream's record with its table's definition and its hidden tables, and mends the difference.

The first enabling completes a round before it stores anything. With no stream that round marks every sealed log drained, unread.
Otherwise a damaged log that no tablet needs would stop a stream that cannot have a record in it.

Before a hidden table that no record names is dropped, the record is written again. A write that named the table may have timed out, and could land afterwards.

## Wrong guesses

`TestStreamSchedules` was written before the two halves met, and found no fault in the product: 400 seeds without drops, with 251,500 acknowledged writes, 50,694 of unknown outcome and 422 new generations,
and then 600 other seeds with drops. Its one failure was a wrong guess in the model, that a row's stamps rise strictly. Two entries for one row in one batch share a record, and so a stamp. The manual says so,
since a reader that skipped equal stamps as repeats would lose writes.

The orders that matter (storing before listing, a round before the alteration, the ceiling) show only while stamps are ahead of the time. Otherwise the clock hides the bug.
So each has a scenario that first pushes a counter an hour ahead. The scenario for the second passed at first with its bug planted: it added the hour to a stored watermark that was still zero.

## Measured

| real processes on six cores, with writer and reader | from acknowledged to printed by `tern tail --json` |
| --- | --- |
| 60 servers, 50,000 readings a second, one server killed; three runs | p99 of 2.2, 2.2 and 2.6 s; at worst 2.9 s; every reading arrived |

## Not done

All streams share one watermark, so one hidden table that cannot be written stops them all. Splitting an overloaded partition is tested only as a function.
