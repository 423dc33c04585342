# An import repeats itself; an export cuts itself back

## Problem

Both must run in parallel, survive a kill, and lose nothing. Those pull against each other: parallel work ends out of order, so
there is no single place to resume from, and two lines for one cell could land either way round.

## Options

Only the chosen ones were built.

For an import: give each worker a stretch of the file, or read it once, parse chunks side by side, and hand them in order to one
`BulkWriter`. Stretches need a file that can seek, lose the order of lines, and cannot find a line's number or the start of a CSV record
without reading what comes before.

For an export: a file for each tablet, and a list of them; one file in key order, which reads one tablet at a time; or one file to which
several scans append whole rows as they come.

## Choice

The import goes in order, and fixes one timestamp for the job, so that writing a line twice is harmless. Even a cell of a sum is, since it is
deleted and then added to in one write. The state is a count of bytes and their CRC. A resumed run reads them again in place of seeking,
so it works on a pipe, and notices a changed input. Lines are checked against the table's families before they are sent, where they
still have numbers; so any write that fails is no line's fault, and stops the job.

The export appends to one file. Its state is a length and the ranges that are left, which no split or move can spoil. The price is key
order, unless there is one worker.

Both use the `\xNN` of the other commands, so text stays readable and `tern scan --json` can be imported. Neither standard parser would do:
`encoding/csv` turns `\r\n` in a field into `\n`, and `encoding/json` replaces bytes that are not UTF-8.

Four million cells, with six threads, on a shared machine with its disks in memory, one run each:

| | CSV | JSON Lines |
| --- | --- | --- |
| import | 0.9 s | 4.0 s |
| export | 1.0 s | 0.9 s |

An import was killed 22 times, and a table server once, and an export five times. Keys and values came back as in the input.

## Wrong guesses

That `--resume` with no progress file might as well start afresh. In that trial one kill came between the end of the job and the exit. The loop
ran it again, with a new timestamp, and two million cells got a second version. It is now an error.

## Later details, as of cluster version 7

For ordinary files of readings, `tern import --key`, and for Kafka and MQTT, `tern ingest`, see their own page.

A file is CSV, JSON Lines or Parquet, by its name or by `--format`, and `-` is the standard input or output. All three
formats keep every byte, version and timestamp. To import an export in CSV or JSON Lines, give `--escaped`. An import also takes CSV with a header such as
`key,timestamp,r:speed,r:fuel`, also with semicolons or tabs.

- **Bad lines** are those that are malformed or could mean two things, such as a time with no zone or unit, or `\x`, which may be a byte or part of a path.
  They are printed as `FILE:LINE: why`, with the flag that settles it. The rest are imported, and the exit code is 1. A write that fails stops the import, and so do 1,000 bad lines in a row (`--max-bad`).
- **A slow stream** is written line by line, as it arrives. On Ctrl-C, `SIGTERM` or `--timeout`, the import reads on for 0.2 s, writes every whole line
  that it has read, names the last one, and exits with 1. It gives up if that takes 8 s, and says why.
  If a pipe or an export ends in the middle of a line, that line is reported and not written, and the exit code is 1. A producer that dies just at a line end looks like one that has finished: use `set -o pipefail`.
- **While servers push back,** as when the storage nodes are full, the import prints their reason every 10 s. It gives up after a minute without progress, or at `--timeout`.
- **After a failure or a kill,** add `--resume`. Progress is kept in `FILE.TABLE.progress`, or in `--progress-file`. An import
  reads its input again from the start, and refuses it if it has changed. It also refuses while the earlier run lives.
  If the table has since had rows dropped, a family made anew, or two alterations, what was written may be gone: start afresh, or add `--force` to write only the remaining lines. It does not notice deletes of single rows.
  It needs `--force` too if the first run left lines out, and the bad lines are others now.
- **An import** needs the table and its families to be there, and their expiry rules apply.
  A cell of an aggregate family is set, not added to. Cells that have expired by their own timestamps do not count as imported: it says how many there were (`"expired"` with `--json`), imports the rest, and exits with 1.
- **Of two lines for one cell and timestamp,** the later wins, and only it counts as imported. If their values differ, the import names the first ten such lines,
  gives their number (`"replaced"`), and exits with 1. Exact repeats are only counted (`"repeated"`). To find them it keeps 16 bytes for each cell, beyond two million cells in `TMPDIR`.
  For a pipe it takes half of the free space there at most. If that is too little, it still writes every cell, counts the rest as `"unchecked"`, and exits with 1.
- **Cells with no timestamp** get the time at which their line is read, if the input is `-`. While writes wait, it reads on for 8 MiB or about 15,000 slow lines. Those of a named input get the time at which the import began,
  and a millisecond more for each million rows; once that has expired, the import stops and exits with 1. Either way, a line that would overwrite an earlier one is a microsecond later, and so a new version.
  Imports reserve their timestamps with the catalog's server, so those that run side by side overwrite nothing of each other.
  That can make a timestamp later. These times are the cluster's, whatever the importer's clock says. No cell is written before its time has come, so it hides no later put. `--timestamp` gives them all one time instead.
- **If the table is dropped meanwhile,** an import or export fails, and never goes on in a later table of that name.
- **An export** is called `FILE.partial` until it is whole, and keeps a second export from that file. It reads several tablets at once, so it is in key order only with
  `--workers 1`. Like any scan, it has each row as of one moment, and is not a snapshot of the table. It adds nothing to
  the servers' caches.

`backup copy-out BACKUP PLACE`, `backup verify PLACE` and `backup copy-in PLACE TABLE` take a backup
out of its cluster, to a folder or a bucket, and into another.
