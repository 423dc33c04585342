# B516: the promise check judged points row by row

## How it showed

A reading of the check listed it as K81, with a second claim: that its two MQTT bridges hide each other's losses.

## Cause

Each row of a restored point was one more read of that row, so a tablet with rows of different moments would pass.

## Fix

One writer now steps through the rows of a small tablet, and each restored point must have its last steps with no gap. The second claim was out of date: `bridged-alone` has a single bridge.

## Test

`TestATabletOfMixedMomentsIsCaught` in `test/promises` gives the judge forged tablets.

## Cost

That tablet is never split or merged, so those are left to `sim.TestEveryOffsitePointRestores`.
