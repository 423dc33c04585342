# B436: the largest row takes a server over its memory limit

## How it showed

A reading of the manual listed it as K32. One `MutateRow` of 255 MiB took a server that may have 1,728 MiB to 2,312.

K32 also named the entries of a `MutateRows` under 256 KiB, which can swell fifty times while they are decoded. A thousand such calls took a server on three cores to only 499 MiB.

## Cause

Heap profiles show seven copies of the row alive at once: the gateway's batch, its encoded block, the owner's frame, the request decoded from that, the block decoded from that, the log's record and the memtable. The flush that begins meanwhile adds up to seven copies of a cell of 100 MiB.

## Fix

The fields of a small batch now take room like those of any other request.

The copies are open, and no fix was tried. Dropping two would still leave the server at its limit, so it takes changes to the codec, the block's decoder and the flush together. The ordinary blocks of scans were not measured.

## Test

`admission.TestBugTheFieldsOfASmallBatchNeedNoRoom`. `e2e.TestBugTheLargestRowTakesAServerOverItsMemory` is expected to fail.

## Cost

A batch of over 1 KiB that has anything but everyday puts is walked once more before it is decoded. Not measured.
