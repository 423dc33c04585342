# B1283: a first copy that began again was listed as a drop of all rows

## How it showed

An independent test of the second site read it ([1761](../1761-the-check-of-0-2-0-and-its-fixes.md)). B1263's fix would have carried such a record to the other site too. The simulation then showed it.

## Cause

A follower empties its replica before it copies again. That is a drop of rows, and is on record so that the bytes are erased. A restore lists every later drop as one to repeat.

## Fix

A drop of all rows of a replica that is being seeded is marked, and no restore lists it. If the source has dropped all its rows, that comes with the source's record (B1263).

## Test

`sim.TestBugAFirstCopyThatBeginsAgainIsNoDropToRepeat`.

## Cost

One optional field in the record, which 0.2.0 ignores. Records that 0.2.0 has made have no mark.
