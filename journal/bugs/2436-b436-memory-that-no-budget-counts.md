# B436: the largest row takes a server over its memory limit

## How it showed

A reading of the manual listed it as K32. One `MutateRow` of 255 MiB took a server that may have 1,728 MiB to 2,312.

K32 also named the entries of a `MutateRows` under 256 KiB, which can swell fifty times while they are decoded. A thousand such calls took a server on three cores to only 499 MiB.

## Cause

Heap profiles show seven copies of the row alive at once: the gateway's batch, its encoded block, the owner's frame, the request decoded from that, the block decoded from that, the log's record and the memtable. The flush that begins meanwhile adds up to seven copies of a cell of 100 MiB.

## Fix

The fields of a small batch now take room like those of any other request.

Five copies of the row are left. The owner lets go of the frame once it has decoded it, and a column of 64 MiB or more is read where it lies. So that it can be, it is compressed only if that halves it.
A batch grows once for a row, a large blob is compressed in its output's memory, and a flush encodes a large cell without copying it first. The same write now takes the server to about 1,550 MiB, and a compressible one to less.

Scans were measured too: 64 of eight files held 541 MiB, nearly all of it read ahead. While all scans hold over 128 MiB, they now read 16 KiB or one block at a time. None waits or is refused.

## Test

`admission.TestBugTheFieldsOfASmallBatchNeedNoRoom`, `e2e.TestBugTheLargestRowTakesAServerOverItsMemory`, `tablet.TestBugScansReadAheadWithoutBound` and `block.TestHugeValuesSurviveAndTheirEncodingIsLeftAlone`.

## Cost

A batch of over 1 KiB that has anything but everyday puts is walked once more before it is decoded. A cell of over 64 MiB that shrinks by less than half is stored as it is.
Each read from storage changes one shared counter, and very many long scans at once make smaller reads. Not timed.
The largest row still goes on top of the budgets, so the limit has been shown only for a server whose other budgets are not full.
The figures are of resident memory, and no cgroup was tried. Under a data limit of 1,728 MiB (`prlimit`), which also counts address space that Go has given back, the server died in two of the test's three cases.
