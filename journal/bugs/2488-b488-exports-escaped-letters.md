# B488: exports escaped letters and digits

## How it showed

An independent test of imports and exports had keys of `truck-7#` and a big-endian time. In the export of one day, DuckDB's `key LIKE 'truck-7#%'` found 46,115 of 86,400 rows.

## Cause

The fix of B376 escaped every byte of a field that an import would doubt. It allowed only for readers that decode escapes, though the manual of 0.1.0 promised plain letters and digits.

## Fix

That is undone. An import again believes the escapes of a line that an export could have written, so exports of 0.1.0 need no flag either. A mark in new files would not have helped those.

## Test

`transfer.TestBugAnExportEscapesNoLetterOrDigitAndNeedsNoFlag`, which adds the spellings to B376's test of the round trip.

## Cost

B376 is open again for an export's layout.
