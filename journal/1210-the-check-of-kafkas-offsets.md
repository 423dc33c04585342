# The check of Kafka's offsets

## Problem

Somebody who had not written [the change](1110-kafka-offsets-are-kept-with-the-table.md) was to break it, and to end what it had left.

## What was tried

Two bridges read six partitions of a real Kafka, under a producer that did not wait. Each of 40,380 readings had a draft and, 30 readings later, a correction. 100 rows were erased first.
One bridge was frozen past its session, the other was killed, and the group rebalanced while the whole cluster was down. Meanwhile four backups, a copy-out and two off-site points were taken.
Each became a table under a new name, and got a bridge with the default group. All seven tables and the original ended with every correction, no draft and no erased row. This run came after the fixes.

A damaged offset row, and offsets of over 640 KiB, had no test. Both give a backup and a point whose coverage is unknown, as was meant: `sim.TestACopyThatCannotKeepItsKafkaOffsetsSaysSo`.

Reading found B740 to B743. Each test was seen to fail with its fix switched off.

## Options

| after an accepted loss | |
| --- | --- |
| Read the topic again | It brings erased rows back. |
| Go back to a time before the loss | Nothing says when the lost records were written, and a message's time is its producer's. |
| Mark only the tables that the log had | The catalog that says so may be what is lost. It is done for an off-site log, whose tables are known. |
| Count the losses | A recovery from old records takes the count back, and the next loss would repeat a number. |
| **A random mark in every fed table's definition, and in each offset** | It goes into every copy. A bridge exits, and a person chooses. |

| two tables in one group | |
| --- | --- |
| A protocol name for each table | Kafka itself would refuse the second, but also two tables that read different topics in one group, which works. |
| **The table in the client ID** | The default group already finds its rivals that way. |

For B741, a copy could have read the offsets before and after its cut. The successor may be past the predecessor's offset again by then, so the successor fences first.

## Choice

The rows in bold. A table that is dropped and created again is still filled from the topic's start: its bridge cannot know that the rows were meant to be gone, and the manual says so.

### What is left

- A loss marks only tables that have offsets in Tern. An upgraded table whose bridge has yet to run once still takes Kafka's offset.
- An operator's offset wins even if a restore came after it was set. Kafka does not say when that was.
- With `--trust-offsets` always given, as before Kafka 2.8, a bridge exits once at a loss, and goes on at its next start.
- By reading, a backup or a point waits while a table of offsets is unserved. Backups through the Bigtable API reach the same `CreateBackup`. Neither was run, nor were quotas, protected tables or instances.
- No test has a loss accepted in the middle of a backup or a point.

## The second reading

- P85 keeps each of its earlier sentences about Kafka, and adds the offsets. Its repeats were there before, unstated.
- The four tests of the comparison guarded against believing a wrong offset. Now none without a topic ID is believed, which is stricter.
- The four tests of the sweep needed a table of letters that a bridge now refuses. A letter that is there already is no longer swept, and the refusal names the command that removes it.
- `TestBugACompressedBacklogIsInflatedALittleAtATime` was weaker: it had lost its group, so it no longer read as a bridge does. It has the group again, with the same bound.

## Wrong guesses

- That a listed table's record can be written back. A listing has no revisions, so the first fix made `accept-loss` fail.
- That `TestBugAWokenBridgeUndoesNoCorrection` had found a fault in these fixes. Its frozen bridge dies if the shell that started the test in the background exits, since that orphans the process group. Doing so on purpose failed it again, and it passes in the foreground.
