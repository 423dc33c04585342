# B1143: an off-site log is unpacked in square time

## How it showed

An independent reading of the libraries that Tern uses found it. To restore 48 MiB of log, a server allocated 2 GiB.

## Cause

An object has about 128 Zstandard frames. For each that does not fit, `DecodeAll` allocates just enough and copies all that it has so far.

## Fix

An object is read as a stream. The other callers of `DecodeAll` have one frame each.

## Test

`offsite.TestBugAChunkIsUnpackedInSquareTime`.

## Cost

A decoder is made for each object.
