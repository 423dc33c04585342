# B80: a header that was quoted as one field crashed the import

## How it showed

A spreadsheet saved each line of an export as one quoted field. `tern import` panicked on the second line.

## Cause

The header's fields were joined with commas and then compared, so one field passed for five.

## Fix

The header must also have five fields.

## Test

`import-quoted-header-panics.sh` and `TestAHeaderWithQuotedCommasIsRefused`.

## Cost

None.

## Second review

Seven headers with quoted commas or too few fields, each followed by short and long lines, caused no panic.

`import-quoted-header-panics.sh` fails on 7b6468c and passes now.
