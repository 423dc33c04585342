# B142: a malformed poll crashed a server

## How it showed

`clustertest` once ended with `integer divide by zero` in `lane.proposeCuts`. The message names no test, and the only one that sends such polls is `TestNoMangledRequestHarmsANode`, which flips bits in requests at random.

## Cause

A poll that asks for automatic splits and gives a tablet size of zero made every tablet too big, and the server divided by that size. No master sends one, since it refuses a size under 64 KiB.
The next poll replaces the settings, so the server crashed only if it looked at its tablets in between.

## Fix

Without a size, no tablet is split for its size.

## Test

`clustertest.TestBugAPollWithoutATabletSizeCrashesTheServer`. Without the fix it crashed in the same way in five runs of five.

## Cost

None.
