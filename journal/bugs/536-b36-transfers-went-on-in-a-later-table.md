# B36: an export or import went on in a later table of the same name

## How it showed

A table of 40 rows was dropped and made again while an export waited for its output. The export succeeded with 3 rows. An import likewise wrote its remaining lines to the new table.

## Cause

Each scan and write finds its table by name. The table's ID was compared only on `--resume`.

## Fix

Both take the ID at the start and give it to the client with their context (`client.WithTable`). Every attempt at a read or write then refuses a later table.
A comparison at the end would have reported the failure, but only after the import had written to the wrong table.

## Test

`TestBugExportGoesOnInALaterTable` and `TestAnImportWritesNothingToALaterTable`.

## Cost

An export to the standard output makes one more call.

## Second review

The change was read, and its tests were run under the race detector. Nothing was found.

The change was read, for stale maps and for a table that is dropped and not made again. Nothing was found, and no new case was run.

Later, another client dropped the table under an export, and left it so, made it again or restored an older backup under its name, with one and 40 tablets and one and four workers. Each export failed or had all of the first table,
and no import wrote to the later one.
