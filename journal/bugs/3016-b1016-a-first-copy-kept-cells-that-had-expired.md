# B1016: a first copy kept cells that its source had expired

## How it showed

[A reader](../1545-the-check-of-the-second-site.md) found it in the code, and the simulation showed it. While a table was being seeded, the source got an age limit and lost it again, which is a way to purge old cells.
The replica kept, for good, those that it had copied before.

## Cause

Seeding went on through any change of ages, and took only the newest rules. That is right only if each rule expires all that the one before did.

## Fix

The copy begins again if any age limit is lengthened or lifted meanwhile. That also covers [B1015](3015-b1015-a-longer-age-limit-lost-cells-at-a-replica.md) during a first copy.

## Test

`sim.TestBugAFirstCopyKeepsNoCellThatItsSourceHasExpiredMeanwhile`

## Cost

To lengthen an age limit during a first copy costs that copy.
