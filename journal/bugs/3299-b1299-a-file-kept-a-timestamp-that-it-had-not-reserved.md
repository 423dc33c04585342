# B1299: a file kept a timestamp that it had not reserved

## How it showed

A test of B1294's fix with real processes, which killed imports at random and let their files grow between the runs. In about one trial of 25 without timestamps, an earlier file won over a later one. By reading, 0.2.0 does the same.

## Cause

A file saves its timestamp before it reserves it. A kill between the two left it with that old timestamp in a later run, and a reservation is granted for any span that is free, even behind later ones.
So the file counted as begun in the later run, with older cells than those of a file that had been written meanwhile.

## Fix

A file that has neither written nor reserved anything takes a new timestamp.

## Test

`transfer.TestBugAFileThatHadOnlyChosenItsTimestampStillWins`. The test with real processes had failed in each of three runs, and then passed 40 trials with 284 kills.

## Cost

None.
