# B105: tests were made looser

## How it showed

By reading the history. Among other changes, the limit on a memtable with one cell had gone from 512 bytes to 1,024. With the old limit the test failed, at 792.

## Cause

The memtable had come to count its own struct, of 384 bytes. It also counted its first marks twice, and began with room for two cells and four entries.

## Fix

The struct has 352 bytes, the marks count once, and a memtable begins with room for just its first cell. That makes 512.
The other parts are open: the share of triple faults, the runs under the race detector, and faults of over 12 s in the random schedules.

## Test

`memtable.TestBugASmallBufferMissesItsOriginalLimit`. `sim.TestBugNoScheduleHasALongFault` is an expected failure.

## Cost

Two more small allocations in the life of a memtable. Not measured.
