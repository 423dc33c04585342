# B308: Files with bare returns, in UTF-16 or with some titles were refused

## How it showed

An independent test of files found it. None of the three files was ambiguous, and nothing was imported from any.

## Cause

Lines ended only in `\n`, text was only UTF-8, and a title could have no separator of any kind.

## Fix

A bare `\r` ends lines if it ends the first. A byte order mark of UTF-16 selects that decoder of `x/text`. A title may have any separator but its header's.

## Test

`transfer.TestBugOrdinaryFilesAreReadOrTheirFaultIsNamed`. It takes over the row of `transfer.TestAFileAsPeopleSaveItGivesTheCleanFilesCells` that expected the refusal of bare returns.

## Cost

None.
