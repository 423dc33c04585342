# B318: An xz file that was cut short was imported with success

## How it showed

An independent test of clients and connectors found it. Of 50,000 rows, 30,247 were stored, and the last had half a number.

## Cause

The library gives a plain end of file where a block's header should be. Its reader is the same there in version 0.5.18.

## Fix

The end is believed only after a stream's footer with a right checksum.

## Test

`transfer.TestBugAnXZFileThatIsCutAnywhereIsDamaged`.

## Cost

Each compressed byte is looked at once more.
