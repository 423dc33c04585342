# B740: a Kafka bridge skipped what an accepted loss took

## How it showed

A table's offsets were flushed, and the log with its 30 rows was lost. After `tern accept-loss` the bridge went on at offset 30 and said nothing, though Kafka had the messages.

## Cause

The offsets and the rows are in different tablets, so a loss can take the rows alone. The same holds for a hole in a log, a lost off-site log, and a recovery of the masters from records that may be old.

## Fix

Each of those first gives the table a new random `Offsets.Loss`. An offset carries the one that its bridge began with. A bridge exits at an offset that has another, and a running one exits within seconds. Copies carry both.

## Test

`ingest.TestBugABridgeSkipsNothingInSilenceAfterAnAcceptedLoss`, `sim.TestBugAnAcceptedLossLeavesKafkaOffsetsBelieved` and `snapshot.TestBugARecoveryFromAFolderAloneLeavesKafkaOffsetsBelieved`.

## Cost

The loss of a server's log stops the Kafka bridges of every table, affected or not. A bridge reads its table's offsets every 2 s.
