# One mapping from records to rows

## Problem

A new user's `device,time,lat,lon,speed` was refused, flat JSON Lines needed `jq`, and Parquet was not read. Files, Kafka and MQTT all need the same three things said: the key, the time and the family.

## Options

**A time in a key.** Eight bytes, big-endian, are shortest, but nobody can type a range of them. RFC 3339 as it came does not sort across zones, nor `00.5Z` against `00Z`.
Whole seconds would put two readings of one second in one row. So it is UTC with six decimals, 27 bytes, and `{time:s}` asks for less.

**A number in a key.** Padding every number turns device `7` into a prefix that nobody guesses. Padding none puts `#10` before `#2`, in silence, which the first version did.
Refusing a number that has no width stops those who only want a unique key. Only the last of several fields orders a scan of a prefix, so only that one is padded unasked.

**The case of a header.** `SPEED` and `speed` must give one column if a re-saved file is to give the clean file's rows. So CSV's names are folded, with a note, and `--keep-case` stops that.
JSON's and Parquet's are written by programs, and stay. The cost is that `engineTemp` differs between CSV and JSON without that flag.

**A decimal comma.** Stored as it is, `52,5` is no number to a later query. Rewritten unasked, a list `1,2` is changed. So it is a bad line that names `--decimal`, unless the separator is the comma.

**Parquet.** A reader of its own would need its own progress file, numbering and search for repeats. Turning each row into a line of flat JSON shares them all, and cost 7.4 to 7.8 µs for ten fields, where JSON Lines cost 5.8 to 5.9.
An export has strings with CSV's escapes, not BLOBs, so that `value::DOUBLE` works in DuckDB. It cannot be resumed, since the footer is in memory until the end.

**JSON.** `jsontext`, which was already a dependency, with names compared against the last record's in place of a map: 1.1 µs for ten fields, with the key and the time. No other parser was tried, since a bridge has 8 µs.

**Speed.** `BenchmarkImport`: 3 million readings, the whole command timed, every row checked. Thousands a second, on 32 EPYC cores of which the cluster had 12.

| ten fields | import on 4 cores | on 10 cores |
| --- | --- | --- |
| CSV, one goroutine fills one `BulkWriter` and lists the cells | 403, 526, 565 | 509, 548, 545 |
| CSV, four writers by the key's hash, the list beside them, memory reused | 678, 655, 703 | 941, 960, 974 |
| the same: gzip; JSON Lines; Parquet | 634 to 697; 630 to 642; 488 to 513 | |

Readings of five fields, once each, with 5 cores for the import and 7 for the cluster on a shared machine: CSV 1,300, gzip 1,358, JSON Lines 1,221, Parquet 1,023.
So a million a second is met for five fields, and **missed by 4% for ten**. Those cost 5.4 µs: about two fifths to parse, two fifths in the client, and the rest in the list of cells and the collector.

Two bitmaps before the map of the search for repeats cut that last step from 0.54–0.68 s to 0.21–0.27 s for 24 million cells. It came after the table's runs.

## Choice

`gateway/mapping`, used by the import and both bridges. What could mean two things is refused with the flag that settles it. An import whose first 1,000 lines are all bad stops there.

## Wrong guesses

- Of 181 re-saved variants of three files, two kinds gave other rows in silence. A file with every field in quotes made empty cells, and spaces around a device's name made another device. Both now give the clean file's rows.
  Spaces and other spellings within a value stay, as text does.
- A profile blamed cache misses, so chunks were parsed at most six ahead. That gave 735, 805 and 792 against 796, 765 and 726, and was taken out.
