# B283: steady HTTP uploads cut each other off

## How it showed

An independent test of clients sent six bodies of 12 MiB at 4 MiB/s each. Two had their connections reset, with no answer.

## Cause

An upload counted as stalled once it was behind 8 MiB/s, whatever its progress. A chunked body of over 64 KiB took half of all the room.

## Fix

An upload has stalled only when it has brought nothing for 5 s, and is then answered with 503. A body waits for room for as long as the others get on. A chunked one first takes 1 MiB of a room of its own. Charging bodies as they grow was ruled out: they could fill the room between them, and none finish.

## Test

`sim.TestBugSteadyUploadsCutEachOtherOff` and `httpapi.TestOnlyAnUploadThatBringsNothingMakesWay`.

## Cost

A caller that trickles keeps its room, so each token has only a share (B429). Bodies may take 72 MiB, not 32.
