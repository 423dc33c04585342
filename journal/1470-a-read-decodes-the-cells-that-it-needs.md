# A read decodes the cells that it needs

## Problem

`tern bench patterns` was written to time uses other than the fleet's. Every read of a few cells cost what its blocks cost whole. A multi-get of random keys took 138 µs a key, and 57% of that
was in the decoder, mostly writing digits into templates for 800 cells of which four were wanted. `Latest` of 500 devices with keys of text took 50 ms. Twenty columns of a row of a thousand cost as much as the row.

## Options

Figures are the cluster's CPU in µs for a call, from single runs on a busy machine. They are good to about 20%. [1473](1473-record-of-patterns-and-cold-scans.md) has runs of all the changes together.

| option | result |
| --- | --- |
| **Every decoder takes a window of its items,** and a cursor takes a part of a block if it needs under a third. Keys that a template makes are searched by writing only those that are compared. | Multi-get of 100: 13,800 to 7,500. Page of 50: 890 to 520. `Latest` of 500: 49,500 to 27,600. First cells of 100 wide rows: 11,300 to 5,600. |
| **Each layer finds the wanted columns of a wide row** by its keys, before anything is merged | 20 columns: 1,580 to 385 |
| **Labels are inflated once,** for a block's names and values | s2 was 4 to 7% of a multi-get's profile. Not timed alone. |
| **A block is verified when it is fetched,** and not again each time that it is opened | 8% of the profile of `Latest`, and 1% of a cold fleet's. Not timed alone. |
| **32 spare bytes after zstd's output,** which let its decoder copy in whole words | Multi-get of documents: 10,600 and 11,500 to 8,300 and 7,700 |
| Blocks of 12 KiB for long rows with scattered keys | Refused. A get of prose went from 57 to 26 µs, and one of ten random fields from 67 to 36. But files grew by 9% and 6%, and writing them took 1.5 and 2.5 times as long, in every merge. |
| `Latest` starts from the newest file's earliest time, if the memtable has only late rows | No gain: 22,800 against 23,700 and 24,900. Files with late rows overlap in time, so four were still opened. |
| A cache of decoded blocks | Not built. They take five to ten times the room, so it would help only tables that are already small. |
| A second decoder, with random access | Not built: every encoding would be written twice. A whole column is now just the widest window. |

## Choice

The first five. A part is lazy, as a whole block is, so a layer whose cells lose a merge still decodes no values. A read's limit, and a limit on a row's cells, say how large a first part to take.
If that was too little, the rest of the block is decoded as before. A multi-get that has over eight keys in one block decodes it whole, and so does one that has found a part to cost as much.

What zstd or s2 has compressed is still inflated whole, so gets of prose gain least. Damage to a cached block in memory is no longer noticed by the server, as that to a memtable's unpacked cells never was.

## Wrong guesses

That 16 spare bytes were enough for zstd. A benchmark on the busy machine even showed a gain. Only the profile, which still named the slow routine, showed that there was none.

That the reads of a table in the cache cost their calls, and little else. That is so of one get. A multi-get shares its calls, and then the decoder is most of it.
