# B572: moves back to new lows fill the record of the time

## How it showed

It is what [B428](2428-b428-moves-fill-the-record-of-the-time.md) left. It takes thousands of moves back with no outage to make up for them, or of orders to expire.

## Cause

A tablet's horizon is the highest cutoff since its last count of steps. A move to below the offset at which a span begins lowers the cutoffs of all longer age limits, and an `expire` changes them all. So a span, which holds only the cutoffs within it, cannot stand for either. Pauses from before a move back stay too.

## Fix

None yet. With either kind allowed into a span, `clock.TestFoldingMovesRevivesNoCellAndExpiresNoneSooner` fails. They could go if the masters knew the least count of steps in any tablet, backup or off-site point.

## Test

`registry.TestBugMovesBackFillTheRecordOfTheTime`, which is expected to fail.

## Cost

None.
