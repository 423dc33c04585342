# B230: An import ignored its file's times

## How it showed

An independent test of files found it. With `--key '{device}'`, a file's `time` became a mere column, so the older of two readings won. `--time-unit` was accepted though nothing was read as a time.

## Cause

The mapping looked for a time only in the key, and nothing checked that the flags for times were used.

## Fix

A field named `time` or `timestamp` is the cells' timestamp wherever it is. It also stays a column, so that its readers still find it. `--time none` and `--timestamp` turn that off.
A flag for reading times is an error if no field is read so. Names such as `ts` are not guessed: the import says that its cells get its own time, and names `--time`.

## Test

`transfer.TestBugAFilesTimesAreUsedAndUselessTimeFlagsRefused`. A row of `mapping.TestRecordsBecomeRowsOrAreRefusedWithTheirCause` ignored a field named `time`, and now says `none` for that.

## Cost

A file whose `time` is no time needs `--time none`.
