# B6: a long import stamped its cells with its start

## How it showed

`tern import -` ran for 16 s into a family with `age=10s`. It counted its last line as imported and exited with 0, and that line could never be read.

## Cause

Cells without a timestamp all got the time at which the import began, so that a resumed run would write the same versions.

## Fix

The standard input is stamped as it is read. With a progress file, each stamp is saved before its lines are sent, so a resumed run still adds no second version. It takes a new stamp only if the saved one has expired.
A named input keeps one stamp. Once that has expired for a family that a line writes to, the import stops, says how far it came, and exits with 1.
Cells whose own timestamps have expired are still written, since an old export must be importable, and are counted in a warning.

## Test

`import-born-expired.sh`, `TestAStreamIsStampedAsItIsReadAndResumesWithTheSameStamps` and `TestAnImportStopsOnceItsTimestampHasExpired`.

## Cost

A stream with a progress file and without timestamps syncs that file once for each chunk (not measured). The file has a new field, `stamps`, which earlier versions ignore.
Two lines of a stream for one cell are now two versions, unless they are read within a millisecond.
