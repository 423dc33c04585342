# A Kafka offset names its log

## Problem

A Kafka that is put back from a copy has other messages at offsets that the bridge has passed (B1101). Its topics keep their IDs, and a restart gives the lost leader epoch out again, so Kafka's own check (KIP-320) sees nothing wrong.
A bridge must stop where it cannot prove its place. It must not stop for a kill, for compaction or retention, or for a new leader that merely lacks the last records.

## Options

| question | option | outcome |
| --- | --- | --- |
| What shows another log? | The group's offset in Kafka is behind the table's | A kill leaves it behind too. And a running bridge overwrites it. |
| | The same, and from an earlier epoch | A kill leaves it in the same epoch. It is kept for offsets with no checksum: those of cluster version 7, and compacted records. |
| | **A checksum of the record before the offset** | 32 bits, so that a copy still holds about 10,000 partitions. |
| How is the record read? | The consumer starts one offset early | Each later check would have to move the cursor. That breaks the fetch's connection, which asks for another check. |
| | **A fetch of one byte, by a second client** | A broker gives one whole batch for it. The consumer's client would queue it behind a fetch that waits 500 ms. |
| When, in a running bridge? | At a loss that franz-go reports | It reports none if the log has grown past the offset in the same epoch. |
| | **Also after any new connection or leader epoch** | A broker that is put back has lost its connections. |
| And then? | Decide on the spot | A second copy of the decision. |
| | **Join the group anew** | Taking a partition is the one place that decides. |
| After a copy is found | Go on from the group's offset in Kafka | A copy of a running broker can have the offsets later than the log. And the messages between are repeats. |
| | **Exit** | The operator moves the group. `--trust-offsets` does not help, since there is no offset to trust. |
| A partition with no leader | Fail the whole assignment | One offline partition would stop the others. |
| | **Take it unproven, and join anew at its first record** | Until then Kafka keeps the offset that it had, which is evidence. |

## Choice

The options in bold. A cut by a later epoch is believed only if the group's offset in Kafka, which names this table, is at or past the cut.

What is left: with no checksum, a broker that is rolled back with its memory, and so stays in its epoch, is not seen once its log has passed the offset.

## Wrong guesses

- That an epoch which has ended gives the true cut. After a copy and two restarts, the reused epoch has ended too, and its end lies past new messages. Hence the condition on the group's offset.
- That one check after a new connection is enough. franz-go may hand over buffered records of the old log, and dial for the next fetch in the same moment. So the count of connections is read before the poll, and the next poll checks again.
- That a probe fails only if its broker is away, and that any broker knows the leader (B1200 to B1202).
- That the bridge could commit its start to Kafka at once. That erased the evidence for the next start, so it now commits only a proven one.
