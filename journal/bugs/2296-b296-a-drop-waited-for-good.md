# B296: a drop waited for a merge that never came

## How it showed

An independent test of the engine dropped two prefixes on an idle cluster. The second was refused for as long as it was tried.

## Cause

A drop waited for a merge if the tablet would be too deep after it. Merges go by the depth before it.

## Fix

It waits only if the tablet is too deep already, for which there is always a merge.

## Test

`sim.TestBugADropWaitsForNoMergeThatIsNotDue`.

## Cost

None.
