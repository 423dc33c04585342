# B544: writes with the server's time are slow after the clocks go back (K62)

## How it showed

It was read in the code, and has not been measured. It follows a move back, and no other lag.

## Cause

A column's timestamps may not go back, and a new column must get the true time. So a tablet that has stamped cells under fast clocks reads each column before it stamps it, until the time has caught up.

## Fix

None. No answer is wrong. Without the read, either new cells lose to older ones, or the whole tablet keeps the wrong time. The read is already limited to timestamps in the future. A filter of the columns that are ahead would save it, and needs a stored format.

## Test

`sim.TestBugAWriteReadsItsColumnAfterTheClocksGoBack`, which is expected to fail.

## Cost

None.
