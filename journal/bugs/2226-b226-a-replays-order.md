# B226: A replay let an older value win

## How it showed

An independent test of the bridges replayed 200 readings and their corrections, and 107 rows got the earlier value. In a second case, letters replaced later messages that had been written.

## Cause

Letters were read in the order of their keys, which for MQTT end in a hash, and were written with plain puts.

## Fix

A bridge gives each letter a later timestamp than the last. A replay sorts the letters by reading and arrival, merges those of a reading, and writes only the cells that are absent. If another has a different value, the letters stay with that reason. `--overwrite` does what a replay did before.
Letters of 0.1.0 that arrived in one millisecond, and differ, stay too.

An independent test of the fix found that Kafka's letters still went by their keys, so those of a remade or second topic lost. They now go by arrival, and stay if that contradicts a partition's offsets.

## Test

`ingest.TestBugAReplayLetsNoOlderValueWin`.

## Cost

A replay reads the letters twice, makes two calls for each reading, and needs the right to read the table. A letter that corrects a written reading needs `--overwrite`. The order of letters from different machines rests on their clocks.
