# B518: no scan or count could pass one huge dead row

## How it showed

B299's fix left it. In the simulation, a scan over one deleted row of 90 MB on slow storage gave up after a minute.

## Cause

A mark names a row to go on from, so none can show progress within a row. The client heard nothing, and began again.

## Fix

While a merge keeps getting blocks, the server sends an empty chunk each second. That also covers a live row of which a filter passes nothing. A reduction sends empty replies, if its caller asks. Storage that hangs yields none, so the client still gives up on that.

## Test

`sim.TestBugAScanCannotPassOneHugeDeletedRow`.

## Cost

`reduce` has a new optional field. A scan reads the clock for each block, and allocates once more. Not timed.
