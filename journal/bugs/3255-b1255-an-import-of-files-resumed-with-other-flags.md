# B1255: an import of files resumed with other flags

## How it showed

An independent test of imports. Daily files with US dates were imported with `--date-order dmy`. That of the 13th failed, and the user resumed with `mdy`. All four were called wholly imported, and three lay in the wrong months.

## Cause

Flags may differ between the runs of several files, since that may be how one is mended. A finished file was passed over by its size and time alone.

## Fix

The list keeps the flags that each file was read by. If it wrote any cell, and one of those has changed, the file fails and names the flag. A flag may still be added, such as `--decimal`, since that settles only what was in doubt.

## Test

`transfer.TestBugFilesDoNotResumeWithAFlagThatWouldReadAFinishedOneOtherwise`.

## Cost

None.

## What an independent test of the fix found

- It refused `--timestamp`, which the import itself advises, and `--family`. They may now be added, but `--timestamp` not for a file whose timestamps were chosen.
- An added `--lower-case` overrides a default, and left `Speed` beside `speed`. The case now counts as given.
- An added `--decimal` or `--time-unit` is still allowed. A finished file then stays as its own lines showed that it must be read, though the flag would read it otherwise.

`TestWhichFlagsMayBeAddedForAFinishedFile` has the first two.
