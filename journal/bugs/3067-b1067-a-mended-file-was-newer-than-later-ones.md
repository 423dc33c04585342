# B1067: a mended file with no timestamps was newer than the files after it

## How it showed

It was left by the fix of B1002. If the import chose the timestamps, a file that was mended and resumed got the time of that run, and hid the later files' values.

## Cause

A file got its timestamps when it was written.

## Fix

When a file fails, the import reserves 10 ms for it, and twice what it has used, before the next file begins. The mended file is written with those.
If they do not suffice, or a file that had not failed has changed, it gets new ones. The later files whose keys overlap with its own are then written again.

The last rule alone was the first idea, and is one line. But files of random keys all overlap, so one bad line would have given every later cell a second version, where the result had been right.
To stop at the first failure would have been right too, and useless for a thousand files of which each has a bad line.

## Test

`transfer.TestBugAMendedFileWithNoTimestampsIsNewerThanLaterOnes`.

## Cost

Such an import waits 10 ms after each file that fails. The good lines of a mended file get a second version, as before.
