# B144: an import stored what its file did not say, and miscounted

## How it showed

Ordinary files, imported as a new user would, mostly with exit code 0:

- `C:\logs\x64\a.log` became `C:\logsd\a.log`.
- `20270108` and a spreadsheet's `46395` landed in 1970, as did milliseconds in JSON Lines. An empty timestamp became the time of the import.
- Three lines for one key gave "Imported 5 cells" and stored 2, with one line's speed beside another's time.
- A second header became a row named `key`, and the columns under it were swapped. Latin-1 was stored as bytes.
- One unclosed quote dropped 9,995 lines, counted as one.

Reading the code for more of the kind found three: `12345678` in an aggregate family was stored as its eight ASCII bytes; two stray quotes joined the lines between them into one value;
and lines with the same key and their own equal timestamps overwrote each other and were all counted.

## Cause

The readers were made for Tern's own exports, in which any number is microseconds and every backslash is an escape, and applied those rules to every file.
Each line was parsed with no knowledge of the others, and the count was of cells sent.

## Fix

An import reads a line only if it has one meaning, and otherwise names the cause and the flag. [The formats](../../docs/formats/transfer.md) have the rules.
Syntax (`csv.go`, `jsonl.go`), layout (`header.go`), times, escapes and what depends on earlier lines (`sequence.go`, `stamps.go`, `repeats.go`) are apart, and a layout only calls `entries.put`.

| question | options | choice |
| --- | --- | --- |
| `\xNN` with no flag | Always refuse: breaks every script that writes binary keys. Take what an export could have written: `bin\x86` and PostgreSQL's `\xdeadbeef` are still misread. | The second only in an export's layouts. Elsewhere the field must be plainly binary. |
| Doubtful numbers in an export's layouts | Warn, as before. Refuse, and exports no longer come back. | Refuse, and the export adds the unit to just those. All other exports keep their bytes. |
| Repeated keys with no timestamp | Refuse: needs every key in memory. A microsecond for each line: breaks clients that expect milliseconds, for every file. | Versions, as for a stream. After a million rows the map is cleared and the timestamp rises by a millisecond, so memory is bounded and no repeat is missed. |
| Repeats with their own timestamps | A window in memory misses distant ones. A bad line would change which value wins. | The later still wins. A list of 16 bytes a cell, cut by hash and spilled, is compared at the end. |
| A second header | Follow it, stop, or leave out what is under it. | Leave out, until the first header returns. |
| UTF-16, and a bare `\r` | Decode. | Refused, with the cause. |

A run that resumes now parses the text that it passes over, which restores all of that state with nothing new in the progress file.

What is left: a file that is byte for byte what an export would write is read as one, so `bin\x86` with a numeric timestamp in JSON Lines is a byte. A path such as `C:\x01`, with no other backslash, counts as binary.
A totals line in a file with no timestamps is a row. A second header that does not name `key` is not seen.

## Test

`ambiguity_test.go` in `internal/app/cli/transfer`, and `e2e.TestAnImportsCountsAreThoseOfTheTable`. The files above were also run through both programs.
Three sample files were saved again in 154 ways. Every difference was a value stored as it was typed, or a refusal with its cause.

Changed tests:

- `TestBadLinesAreNamedAndTheRestImported`: a JSON number and the header `key,f:a,timestamp` are now taken, so an array and two other headers stand for them. Its aggregate case gives `Escaped`.
- `TestATimestampInAnotherUnitIsNotTakenForMicroseconds` expected a warning in an export's layout. It now expects a refusal, and that a real export comes back.
- `TestImportAndExportResume` had values that look like PostgreSQL's bytes, and now has a hyphen in them.

## Cost

Some scripts need a flag, and so does an earlier export with doubtful timestamps. The list of cells takes 32 MiB, and a temporary file beyond two million cells.

Imports of 1.5 million lines of three cells, three times each in turn, on a machine that was far too busy for wall times to mean anything:

| | user CPU before | after | peak memory before | after |
| --- | --- | --- | --- | --- |
| with timestamps | 4.1 to 4.2 s | 3.4 to 4.1 s | 233 to 307 MiB | 326 to 355 MiB |
| without | 3.1 to 3.4 s | 3.5 to 3.8 s | 308 to 341 MiB | 480 to 504 MiB |
