# B407: the off-site copy's age missed an outage

## How it showed

It was K93. In a simulation all machines were off for an hour, and their clocks were set back by as much. With the bucket away, the age was half a minute.

## Cause

Only the time of day can measure such an outage, and it was believed.

## Fix

A leader whose term no machine can link to the last notes that in the copy's record. Until the next point the metric is infinite, and the status says that the age may be more. The bucket's clock would not help, since the age matters when the bucket is away.

## Test

`sim.TestBugTheCopysAgeHidesNoOutageInWhichTheClocksWentBack`.

## Cost

A field in the record and in the status. The alert fires if the first point after a power cut is slow.
