# B140: a server's report showed no tablet throttled while one refused writes

## How it showed

`clustertest.TestOtherWritersAndAllReadersCarryOnWhileATabletIsPushedBack` waits until no tablet is throttled, and then writes. That write was refused in 2 runs of 40 at a1a94e4.

## Cause

The count came from the lane's last measurement, up to 250 ms before the rest of the report. A tablet that had reached its greatest depth since then refused writes, and was not counted.

## Fix

The report counts the tablets that have a throttle or are at the wall as it is made. The same test then failed in none of 120 runs. The master's status still shows each server's latest report, and so lags a little.

## Test

`lane.TestBugAReportShowsATabletAtTheWallAndNoneThrottled`.

## Cost

None was measured.
