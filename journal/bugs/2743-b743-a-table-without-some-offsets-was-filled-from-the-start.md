# B743: a table without some of its offsets was filled from the start

## How it showed

By reading, in two cases. A backup that was made after `TABLE.kafka-offsets` had been dropped seemed never to have had a bridge. And if a bridge had taken over only some partitions of a copy without offsets, the others counted as new. Erased rows came back in both.

## Cause

The drop left the table's `Coverage` alone. Any offset of the topic was taken to show that all its partitions were known.

## Fix

The drop sets the coverage to unknown. A partition that the group has read is new only if a bridge of this version read it after the copy.

## Test

`ingest.TestAnOperatorMovesAGroupOnceAndIsAskedIfItsOffsetsAreLost` and `kafka.TestWhereABridgeBeginsInSpecialCases`.

## Cost

After that drop, a new group of the table needs `--trust-offsets` once too.
