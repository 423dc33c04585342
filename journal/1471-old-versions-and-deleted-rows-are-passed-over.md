# Old versions and deleted rows are passed over

## Problem

A multi-get of 100 hot rows cost 9 to 18 ms, and a page of them 2 to 5. Such a memtable is read too often to be packed. A hot row had cells in each of up to twenty runs of entries, every comparison among them
missed the processor's cache, and old versions were copied out before the merge refused them. After a purge, each deleted row took three turns of the merge, and its values were decoded.

## Options

Figures are as in [1470](1470-a-read-decodes-the-cells-that-it-needs.md), and the first line includes what that gains for the one file under the memtable.

| option | result |
| --- | --- |
| **The unpacked cells' scanner applies limits on versions,** and skips by galloping. **Runs of entries are merged once reads have paid for it,** as packed runs are. A search compares lengths before it visits the arena. | These were timed only together. With a limit of one version: multi-get 9,200 to 4,400, page 3,750 to 930. At one timestamp: 14,500 to 4,800, and 2,340 to 1,100. With every version kept: 17,600 to 11,700, and 4,750 to 3,000. |
| **A merge decodes a block's values only when it keeps one,** and **passes deleted rows two layers at a time** | A day of which three quarters are deleted: 1,230 to 640. The whole table: 587,000 to 215,000. |
| **The writes of one row are laid out column by column** before they are sorted, and **merges prefetch within a row** | `BenchmarkOverwriteHotRows`, best of three, in ns a row: 1,350 to 1,170 with one version, and 2,220 to 1,580 with all. The first alone was within the noise. |
| An entry replaces an older one of the same columns, and keeps its followers | Not built. It must wait until the newer is durable, and a hot row's newest never is. Sorting and merging are a quarter of a hot batch, and the log is more. |
| A purge's scans earn a compaction | Not built. The deletes are mostly still in the memtable. |

## Choice

The first three. A scanner may drop versions that a read does not want only if no newer memtable has a delete, which could make one of them the newest.

**Batches cost what they did,** in every pattern: their time is in the log, the calls and the encoding of files. So do whole wide rows, and a series over text.

## Wrong guess

That pruning had dealt with hot rows. It leaves one version of a column in each run, and the runs were the trouble.
