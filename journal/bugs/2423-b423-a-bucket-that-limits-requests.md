# B423: a bucket that limits the size of requests was adopted

## How it showed

It was K53. A test's store refused requests of 8 MiB, as a proxy may, and passed the trial.

## Cause

The trial's parts had one byte.

## Fix

The upload that the trial gives up has a part of full size.

## Test

`s3.TestBugATrialRefusesAStoreThatLimitsTheSizeOfRequests`.

## Cost

Each trial uploads 8 MiB.
