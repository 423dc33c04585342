# B490: an export of 0.1.0 could be resumed only once

## How it showed

An independent test of imports and exports resumed an export of 0.1.0, interrupted it, and resumed it again. Its partial file was refused as another export's.

## Cause

The progress of 0.1.0 has no CRC, so that of B420 went on from zero, and covered only the later bytes.

## Fix

The export goes on from the CRC that it computes when it checks the partial file.

## Test

`transfer.TestBugAnExportWithNoChecksumIsResumedTwice`.

## Cost

None.
