# Reads that nobody had timed

## Problem

Only a plain day had ever been tuned. The first row after 100,000 deletes took up to 147 ms, the latest of 100,000 versions read them all,
and a filter that removed nothing made a day seven times dearer. `tern bench features` now times these.

## Options

| read | built | not built |
| --- | --- | --- |
| latest version, first cells | The merge applies the filter's limit. After eight useless cells it has each layer skip the rest: files by their indexes, memtables by binary search. | Letting the filter steer the cursor, through four wrappers. |
| first row after deletes | The tablet remembers up to eight stretches that a scan found dead. A put cuts one short, and a flush or a compaction ends them all. | Range tombstones made of adjacent deletes, which would need a read of every older layer. |
| harmless filters | A span passes as it is if the block's header or family shows that it will, or if all its cells are picked. | |
| one column, patterns | Values are decoded only if a cell passes. A verdict on a column is repeated for the next row. Text between wildcards is searched for directly. | Cutting one column out of an encoded block. |
| multi-gets | A decoded block is handed on to the next key. | One merge for all the keys. |
| reverse | The client reverses the rows: entry 840. | |
| rows that are buckets of time | A layer's long run within a row passes as a span. A busy row's cells are sorted by keys made once. | |

## Choice

The middle column. This is the cluster's CPU in µs, for tables in files, natively and through Bigtable's API, before (7329fbd1) and after. It is **one run of each, on four cores of a very busy
machine,** and includes what the cluster takes when idle. The last column is the best time of the read alone, in one process on one core.

| read | before | after | floor | alone |
| --- | --- | --- | --- | --- |
| first row after 100,000 deletes | 26,207; 21,919 | 64; 162 | 1,000 | |
| the same, the first time, in ms of waiting | 19 | **29** | 1 | |
| latest of 100,000 versions | 3,791; 5,169 | 102; 227 | 25 | |
| first of 100,000 columns | 5,231; 4,883 | **157**; 282 | 25 | |
| messy: a get | 246; 509 | 192; 357 | 45 | |
| multi-get of 500 | 43,333; 37,679 | 28,704; 30,000 | 13,000 | 12,248 |
| the same, of one device | 26,049; 28,675 | 3,328; 3,924 | 900 | 1,427 |
| a day | 1,412; 6,220 | **1,212**; 4,737 | 200 | 113 |
| reversed | 7,490; 12,182 | 2,075; 4,430 | 900 | 428 |
| with `Newest(1)` | 5,359; 9,464 | 1,038; 3,750 | 900 | |
| one column of five | 3,491; 4,857 | **2,277**; 3,323 | 300 | 1,179 |
| by value | 4,441; 5,539 | 4,048; 4,389 | 850 | 1,913 |
| by key | 7,120; 5,467 | 1,662; 2,439 | 520 | |
| tidy: a get | 97; 409 | **111**; 330 | 20 | |
| last row | 157; 406 | **144**; 318 | 20 | |
| multi-get of 500 | 7,849; 11,340 | **6,043**; 7,561 | 750 | 1,959 |
| the same, of one device | 4,034; 5,915 | **2,247**; 2,568 | 300 | 640 |
| a day reversed | 1,988; 3,920 | 1,080; 2,593 | 320 | 289 |
| with `Newest(1)` | 985; 2,821 | 408; 1,688 | 320 | |

Bold native figures are still over five times their floor. The small reads are mostly the call and the check of the fence. A multi-get still opens a merge for each key, and checks and
decodes the keys and timestamps of a whole block for one row. One column still decodes the values of all five. The first scan over deleted rows still passes each of them, and so does any in reverse.

## Wrong guess

That a test may expect a whole answer. One ends between any two rows after a second, and the model test failed when a crowded machine stalled it for that long. A pause put into `scanreply` gave the same
failure. The test now accepts the rows before `Rest`, and only from an answer that took a second.
