# B1259: an import of files forgot its run once the first was gone

## How it showed

An independent test of imports deleted the first file, which was junk, and resumed. The error advised starting afresh, which gave every cell a second version.

## Cause

The progress file is named after the first file.

## Fix

If there is none of that name, the import looks beside its files for one of the same table, and names it. It does not take it unasked, since it may be that of another import.

## Test

`transfer.TestBugFilesThatHaveLostTheirFirstAreToldWhereTheirProgressIs`.

## Cost

None.
