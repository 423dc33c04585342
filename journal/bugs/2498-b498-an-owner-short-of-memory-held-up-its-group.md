# B498: an owner that was short of memory held up its relay group

## How it showed

A review of the design found it by reading. In a simulation, writes to another server took 300 ms.

## Cause

A delivery waited up to 400 ms for memory, and the relay answers its writers when all owners have answered or 280 ms have passed.

## Fix

A delivery that finds no memory is refused at once, as one that meets a throttle is.

## Test

`sim.TestAnOwnerThatIsShortOfMemoryHoldsUpNoOtherOwnersShares`.

## Cost

Shares that meet even a brief shortage are sent again, as a rule direct.
