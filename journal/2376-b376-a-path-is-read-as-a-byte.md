# B376: an import reads the end of a path as a byte

## How it showed

A test of imports asserted that `bin\x86` is stored as four bytes, unless the import has `--literal`. It was listed as K90.

## Cause

An export spells that byte in the very same way.

## Fix

None yet.

## Test

`transfer.TestBugAPathIsImportedAsAByte`, which is expected to fail.

## Cost

None.
