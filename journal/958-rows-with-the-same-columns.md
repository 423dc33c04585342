# Rows with the same columns are handled as rows

## Problem

A messy reading cost 10.5 µs, and 27 through the Bigtable API. No function had a twentieth of that. But every stage still compared each cell's names with its neighbours',
the 400 rows of a day that are in no passable block were compressed for each scan, and reads of rows that are buckets of time never made a memtable pack.

## Options

The stages were timed on one core of a crowded machine, with one tablet fed as a server would feed it, against a fixed piece of other work. They are good to about 5%.

| change | by itself |
| --- | --- |
| **`block.Light` for an answer's first 192 KiB of gathered cells, and rows counted by their places** | A server's scan: 18 to 28% less. **A day's answer grows from 85 to 119 KB.** |
| **Groups that take turns are decoded by strides** | A client's decoding: 15% less. |
| **The summary of a block that a server made is not worked out again** | Its check was a tenth of decoding, in a profile. |
| **Templates are filled hole by hole,** 64 items at a time | 12% less again. |
| **Chunks reuse the last row's names if the places are the same,** and keep the timestamp in a register | 20% off the gateway's chunks. |
| **`Block.AddRow`** | Packing: 13% less. |
| **A sort prefetches long keys** | Sorting: 25% less. |
| **A read of over 256 cells of one row counts as a scan** | `--schema bucket-cells`: 22.0 to 18.4 CPU s per million. `bucket-columns`: 28.3 to 26.1. One run each. |
| **A filter decodes only the columns that pass; cursors are pooled; a multi-get's rows are not queued** | Not timed alone. The last two were 5% and 9% of a tidy multi-get's profile. |
| A cache of encoded chunks in the gateway | Not built. 32 MB would hold 27 days. With the benchmark's skew that is about 5% of the cluster's CPU, and nothing for the slowest scans. |

Together, on 12 cores of a quiet machine, in turn with 8f239e57, in runs of 5 to 7 s:

| CPU s per million | before | after |
| --- | --- | --- |
| `--messy --devices 2000 --rate 600000` | 12.0, 10.6, 10.5 | 9.4, 9.1, 9.1 |
| its scans' p50 and p99, ms | 5.3; 21, 54, 63 | 4.5; 47, 20, 20 |
| `--messy --api bigtable --devices 1000 --rate 300000` | 28.8, 25.4, 26.9 | 23.2, 21.8, 21.0 |
| its scans' p50 and p99 | 7.5; 88, 15, 16 | 6.6; 14, 15, 14 |
| `--schema bucket-cells --devices 300 --rate 100000` | 24.6, 26.7, 26.0 | 25.2, 22.1, 21.7 |

## Choice

All in bold. No format changed. **The aims of 7 and 12 are missed.**

Through Bigtable's API a day is 21,600 chunks and 1.19 MB, which the protocol fixes. Decoding them is 11% of the cluster's CPU, encoding them 8%, and the socket 8%.
The owner's scan is 17%, the gateway's part in writes 12%, and the owner's 9%. Packing, sorting and flushing are 10%. Only fewer bytes for each cell would change that much.

## Wrong guesses

- That text would be written twice as fast hole by hole. The digits themselves are most of the work.
- That a read of one row is a point read. A bucket of time is one row of thousands of cells.
