# B577: exports of 0.1.0 with Latin-1 or binary values were refused

## How it showed

An independent test of the imports' fixes exported `M\xfcller`, `21\xb0C` and `truck\x10\x96\x01` with 0.1.0. Each was a bad line without `--escaped`.

## Cause

The fix of B376 took any escape after a letter or digit for a possible path, and 0.1.0 vouches for none.

## Fix

After a name, every escape must begin a likely name of a folder or file. The message names `--escaped` first, and says that it is the flag for an export.

## Test

`transfer.TestBugAnExportThatDoesNotVouchNeedsNoFlagForLatin1OrBinary`.

## Cost

B376 is open again for relative paths with other names: only a dictionary could tell `out\xfeed` from `M\xfcller`. An export of 0.1.0 with `bin\x86` or `logs\x01` still needs the flag.
