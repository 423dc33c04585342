# B6: a long import stamped its cells with its start

## How it showed

`tern import -` ran for 16 s into a family with `age=10s`. It counted its last line as imported and exited with 0, and that line could never be read.

## Cause

Cells without a timestamp all got the time at which the import began, so that a resumed run would write the same versions.

## Fix

The standard input is stamped as it is read. With a progress file, each stamp is saved before its lines are sent, so a resumed run still adds no second version. It takes a new stamp only if the saved one has expired.
A named input keeps one stamp. Once that has expired for a family that a line writes to, the import stops, says how far it came, and exits with 1.
Cells whose own timestamps have expired are still written, since an old export must be importable, but are not counted as imported, and the exit code is 1.

## Test

`import-born-expired.sh`, `TestAStreamIsStampedAsItIsReadAndResumesWithTheSameStamps` and `TestAnImportStopsOnceItsTimestampHasExpired`.

## Cost

A stream with a progress file and without timestamps syncs that file up to once for each chunk (not measured). The file has two new fields, `stamps` and `expired`, which earlier versions ignore.
Two lines of a stream for one cell are now two versions. If they are read within a millisecond, the later timestamps are not whole milliseconds. Each cell without a timestamp costs a look-up in a map.

## Second review

`import-born-expired.sh` fails on 7b6468c. Two more cases were broken, and are fixed:

- An import of cells that had expired by their own timestamps counted them as imported, and exited with 0. It now exits with 1, also after a resume
  (`TestCommandsRefuseCellsThatHaveAlreadyExpired`, `TestARunThatResumesCountsTheExpiredCellsOfTheEarlierOne`).
- While its writes waited, as for a recovery, an import stopped reading after a few lines. The rest gathered in the pipe and got one timestamp, so lines for one cell replaced each other.
  It now reads on for 8 MiB or about 15,000 slow lines, and saves their stamps together (`TestAStreamIsReadOnWhileItsWritesWait`).

A stream that was silent for longer than its family's age limit stored a readable cell. The same pipe, named as `/dev/stdin`, stopped with the error. It held.

Lines that gathered beyond that, or while the import itself was paused, still replaced each other. Now a line for a cell that already has its stamp is given a microsecond more than the line before (`versions`).
Progress is saved only where no earlier line can affect a later one, so a resumed run writes the same versions. A pipe does not say when a line was made, so such lines have the time at which they were read.
`TestBugLinesThatWaitInAPipeReplaceEachOther` and `TestLinesThatAreReadAtOnceAreVersionsInOrderAndResumeAsSuch` show it.

`TestBugLinesThatWaitInAPipeReplaceEachOther` fails on the code before that. A later review piped 300,000 lines for three cells into the program, killed it partway and resumed it. There were 300,000 versions, in order.
