# B344: Damaged UTF-16 was stored

## How it showed

An independent test of the fixes to imports found it. A file that was cut within a character stored U+FFFD, and two keys became one.

## Cause

The decoder that B308 brought in replaces what is invalid, and has no strict mode.

## Fix

What is invalid in UTF-16 becomes a byte that is invalid in UTF-8, so its line is bad. To refuse every U+FFFD would refuse sound files.

## Test

`transfer.TestBugDamagedUTF16MakesABadLine`. The refused headers of `transfer.TestAFileAsPeopleSaveItGivesTheCleanFilesCells` now pass through `Open`, and its UTF-16 has no byte order mark.

## Cost

An even number of appended ASCII bytes is valid UTF-16, and is not noticed.
