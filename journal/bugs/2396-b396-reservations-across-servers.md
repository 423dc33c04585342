# B396: Imports overwrote each other when the catalog changed servers

## How it showed

The fixes of B322 and B343 recorded it as left. Two imports without times that began in one millisecond, with a change of the catalog's server between their reservations, kept half of their cells.

## Cause

The reservations were only in that server's memory.

## Fix

A server gives out only timestamps over which it has itself moved a mark in etcd, by compare-and-swap, a second at a time. The next server begins at the mark.
To begin at the time of the takeover would be simpler, but fails if the earlier server's clock was ahead, or if imports had queued into the future.

## Test

`transfer.TestBugImportsOverwriteNothingAcrossAChangeOfTheCatalogsServer`, with a stop and a kill.

## Cost

A write to etcd each second while imports reserve, and a wait of about a second after a takeover.
One table's writer must not stall another's imports, nor must clocks that were set back. So the mark covers 15 s ahead, which is a batch of each of some 200 imports with nothing but repeats.
