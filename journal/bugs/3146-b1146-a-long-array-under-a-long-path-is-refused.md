# B1146: a long array under a long path is refused

## How it showed

A test of faults that other systems have reported. A line of 8 KiB with 4,096 numbers under a path of 68 bytes is left out as no whole JSON object.

## Cause

A record's names may take 32 times its size, and 4 KiB.

## Fix

None yet. A slack of 1 MiB would let a message of 3 KB grow 350 times, and bridges and imports bound what they hold by the input's size. They must count the names first.

## Test

`mapping.TestBugALongArrayUnderALongPathIsRefused` is expected to fail.

## Cost

None.
