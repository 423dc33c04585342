# B72: A scan through the gateway never passed a large row

## How it showed

Google's Go client, reading at 100 MiB/s, scanned a row of 80 MiB and a small one after it. The gateway hung up 25 times, and the scan gave no row.

## Cause

gRPC takes a message only when the one before has nearly gone. The caller was given time for the bytes of the new message, while the wait was for the old one.

## Fix

The caller is given time for all the bytes of its call that are unsent.

## Test

`TestBugScanNeverPassesALargeRow`.

## Cost

A caller that never reads keeps a large row for the time that it takes at 8 MiB/s, as it already did if the row was its last.

## Second review

By reading, and by repeats of `TestThousandsThatNeverReadNeitherFillMemoryNorStarveOthers`, whose peak stayed under 1,260 MiB.

A further reviewer scanned past a row of 70 MiB at 12 MiB/s. So too at 100 MiB/s, while 16 or 32 other scans of rows of 8 to 200 KiB kept the same connection busy.
Four scans of two rows of 20 MiB shared 30 MiB/s. Each was run once, and the gateway never hung up.
