# B397: An importer's fast clock hid later puts

## How it showed

The fix of B366 recorded it as left. With the importer an hour ahead, a put after the import was not the newest version. With it behind, an earlier put hid the import.

## Cause

The import took its timestamps from its own machine, and puts take theirs from the cluster.

## Fix

The import asks the catalog's server for the time, at its start and every second, and counts elapsed time in between. A slow answer makes its clock late, and never early.

## Test

`transfer.TestBugAnImportFallsBetweenThePutsAroundItWhateverItsClock`.

## Cost

The new call `cluster-time`. After a reboot of all, an import waits for the clocks, as a put does. What the servers' own clocks differ by, which the cluster bounds, still applies.
