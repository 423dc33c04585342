# B589: an off-site point with an older one's bytes was restored

## How it showed

An independent test of the operator's tools suspected it. In a simulation the newest point was overwritten with an older one. A restore gave the old rows and a revoked token, with no error. An overwritten part or pin was restored too.

## Cause

The checksum shows that an object is whole, but not that it is the one of its name. Only objects of log had their name inside.

## Fix

A point must have the `Ended` of its name, and a pin that of its original's. All stored points have that. A part now has the random number of its name. One that differs counts as damaged.

Parts of 0.1.0 cannot be checked. A collector's check of a pin is [B720](2720-b720-a-collector-trusts-an-overwritten-pin.md). Sorted files are [B592](2592-b592-a-file-with-anothers-bytes.md).

## Test

`sim.TestBugAPointWithAnOlderOnesBytesIsRestored`, and the same for a part and a pin.

## Cost

13 bytes for each part. Earlier programs ignore the field.
