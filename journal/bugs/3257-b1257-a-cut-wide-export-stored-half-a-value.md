# B1257: a cut wide export stored half a value

## How it showed

An independent test of exports cut a wide CSV within its last line. `123456` was stored as `123`, with exit code 0.

## Cause

Only the exact headers of a plain export and of a series made the last line end necessary.

## Fix

So does a header that begins with `key,timestamp`, under `--escaped`, which is how the manual imports a wide export. Without that flag it cannot be told from a file that a person typed.

## Test

`transfer.TestBugAWideCSVComesBackWithItsSpacesAndNotIfItIsCut`.

## Cost

Another file with that header and `--escaped` needs its last line end too. The error says so.

## Without `--escaped`

An independent test of the fix cut a wide export that has no escapes, and imported it without `--escaped`. Half a value was stored. Editors and spreadsheets save files with just that header and no last line end, and those must import.
It seemed that only a new mark in the export could tell the two apart. But each line has one already: a timestamp with exactly six decimals and `Z`. A last line that begins so now needs its line end, also in the files of earlier versions.
A cut before the comma after the timestamp leaves too few fields, and is a bad line. `TestBugAWideCSVThatIsCutAnywhereInALineStoresNoneOfItWithoutEscaped` cuts at every byte.

Another program's file with that header and that spelling needs its last line end too. The error says so.
