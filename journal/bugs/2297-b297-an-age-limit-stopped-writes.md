# B297: setting an age limit stopped writes

## How it showed

An independent test of the engine gave a table with 30 flushes of rising keys its first age limit. It refused every put until they had been merged.

## Cause

The tiered policy counts such slices as one deep. Time windows counted every recent one, which put the tablet past the wall.

## Fix

A slice that was written without an age limit does not count as recent. It still counts where it overlaps others.

## Test

`compaction.TestBugAFirstAgeLimitStopsNoWrites`.

## Cost

A scan of the latest rows goes on touching those slices, as it did before the limit.
