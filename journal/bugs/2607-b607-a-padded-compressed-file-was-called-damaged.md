# B607: a compressed file with zeros after its end was called damaged

## How it showed

An independent test of the fix for B601 imported a `.gz` and a `.bz2` file that were padded with zeros, as by a tape or `dd conv=sync`. The programs gzip and bzip2 take them.
0.1.0 wrote every row, and then failed. Since B601 nothing was written.

## Cause

Go's readers take whatever follows a stream for the start of another.

## Fix

Zeros that run to the end of the file are passed over, once the last stream's checksum has matched. Anything else there is still damage, since it may be what is left of another stream.

## Test

`transfer.TestBugACompressedFilePaddedWithZerosIsCalledDamaged`.

## Cost

The end of a `.bz2` file is known by the text of an error of Go's, which the test holds.
A joined file whose last streams are wholly zeroed passes for padded, as it does with gzip.
