# Batches stay columns, and the cells of a row are taken together

## Problem

A messy reading has five cells. The gateway parsed each, checked each and copied each into its server's share. The owner checked and stored each, and packing and
flushing compared each with the one before. The plan was to keep a batch as rows from the parse to the memtable, which a trial put at 690 ns a row for 1,280.
That changes the log's format, which replay, the change stream, the off-site copy and relays all read.

## Options

Measured as in [1450](1450-chunks-straight-from-templates.md), in ns a row.

| change | by itself |
| --- | --- |
| **An entry's names are compared with the last entry's, and not decoded.** `Block.AddAlike` then adds only its key, times and values. | Parsing: 450 to 225. |
| **A server's share borrows the batch's bytes** | 183 to 36. |
| **One cell stands for a row's others in checks,** if they differ only in small qualifiers and values | The owner's checks fell from 1.5% of the cluster's CPU to 0.5%, in profiles. |
| **The memtable takes such cells together,** on the way in and on the way out | Appending: 687 to 606. With sorting and packing: 2,013 to 1,858. |
| **A sorted file's writer checks up to 64 cells of a row at once,** and never cuts a small row | Merging: 620 to 584. A day lies in 26 blocks and not 32, and nearly all are grids. |
| **A write's list of entries is copied, and not coded by reflection** | Not timed alone. Decoding it was 0.6% of a profile. |
| Numbers in text are read a word at a time | Merging: 433 to 434. Most have under five digits. |
| Batches as rows | Not built. The first four changes take about the same 500 ns off, and the log keeps its format and its 79 bytes a row. |
| Templates in batches | Not built. Half the bytes would save 2.5% in the log, and cost half of that to make. |
| Merging the numbers of two templates without writing their text | Not built. Flushes and compactions are 8%, of which it might save 3. Two blocks seldom have quite the same template. |

## Choice

Those in bold. No format has changed. **A row that late rows come near is still encoded twice or more,** and packing and merging are 15% of the job, as they were.

## Wrong guesses

- That parsing digits was what a template costs. It is the dozen holes of each row, whatever is in them.
- That the columns were the cost of a batch. It was making a `cell.Cell` of each, six times over.
