# B443: joining tablets stopped their writes

## How it showed

An independent test of the core merged three idle tablets of a table with an age limit. The result refused puts for 4.5 s, and for 60 s with slow compaction. So did a tablet that changed from the tiered policy to time windows.

## Cause

The policy of time windows took the number of recent slices for the depth, even if no two shared a key.

## Fix

It counts the most that share a key, as the rest of the policy does. More than seven are still merged.

An independent test of that joined eight tablets of 59 windows each, whose number alone stopped writes. So a join of over 280 slices waits for compaction.

## Test

`compaction.TestBugJoinedTabletsStopWrites`.

## Cost

With the time first in the key, recent slices no longer slow writers until there are 280.
