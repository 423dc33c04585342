# B300: servers that were cut off together were fenced in turn

## How it showed

An independent test of the core dropped the calls to two of six servers, one of which had the catalog. The table served again after 50 s, and not 25.

## Cause

While an owner of the catalog was lost, a round judged nobody else. The reason was sound: the servers on its side of a cut would vote healthy ones out.

## Fix

Such a round judges all servers, by the word of the callers that agree with most about every owner of the catalog.

## Test

`sim.TestBugServersThatAreCutOffTogetherAreFencedInTurn`. In `partition.TestWhoIsCutOff`, a rack that has the catalog must now be found whole, and not only its owner.

## Cost

None.
