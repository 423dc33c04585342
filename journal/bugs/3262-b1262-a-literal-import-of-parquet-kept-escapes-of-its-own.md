# B1262: a literal import of Parquet kept escapes of its own

## How it showed

An independent test of imports. In an export's layout, with `--literal`, every `\` in a JSON column was stored as `\x5c`, with exit code 0.

## Cause

Rows become lines of text on their way in, and columns that are no plain text get escapes for that. `--literal` left all escapes on.

## Fix

Those that the import has added are always taken off. That covers binary columns of a fixed length too.

## Test

`transfer.TestBugALiteralImportOfParquetKeepsNoEscapesOfItsOwn`.

## Cost

None.
