# B489: paths of several escapes became bytes

## How it showed

An independent test of imports and exports imported `build\x64\x86_64`, `sdk\x86\x64.tar.gz` and `C:\x64\x64dbg.exe`. Each was stored as bytes, with exit code 0.

## Cause

Two escapes in a row counted as binary, and the exception for paths allowed only one extension after the last.

## Fix

What follows an escape no longer clears a field. An escaped letter or digit, which no export has, puts it in doubt if a name stands before the escapes or text after one.
To doubt every escaped letter would refuse `truck-7#\x6b\x40\x17\x80`, as scripts write a key.

## Test

`transfer.TestBugAPathIsNotImportedAsAByte`, and `transfer.TestBytesAsScriptsWriteThemNeedNoFlag` for what must still pass.

## Cost

A script that writes `truck7\x6b\x40` needs `--escaped`, which its bad lines name.
