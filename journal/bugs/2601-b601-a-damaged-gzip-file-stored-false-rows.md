# B601: a damaged compressed file stored false rows

## How it showed

An independent test of the clients flipped one bit of a `.gz` file. The import wrote 32 rows that the file never had, and then said that it was complete up to the last line that it had read.

## Cause

The text was written as it was decompressed, and the checksum comes at the end.

## Fix

An import reads a compressed file through before it writes. One that is cut short is refused too, since no checksum vouches for its start.

## Test

`e2e.TestBugADamagedCompressedFileStoresFalseRows`.

## Cost

The file is decompressed twice, which can double the time of an import from `.xz` or `.bz2`. That was not timed.
A named pipe cannot be read twice, and so is not checked first, as the output of `zcat` is not. Nor does a `.zst` or `.xz` file that was made without checksums show all damage.
