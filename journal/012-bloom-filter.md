# A Bloom filter, not a fuse filter

## Problem
A point read should not fetch a block from every section. But each row enters a filter at every flush and compaction,
in tables that may never see a point read, so building must be cheap.

## Options
20,000 rows, which is about one partition of fleet data, and a million absent keys.

| | bytes a row | ns a row to build | false positives |
| --- | --- | --- | --- |
| Bloom, 10 bits, 6 probes | 1.25 | 7.7 | 0.85% |
| binary fuse, 8 bits (`xorfilter`) | 1.23 | 36.5 | 0.38% |

## Choice
Bloom. At this size the fuse filter saves almost no space, and would add about a fifth to the cost of writing a row.
A Bloom filter also shrinks to two bytes for a section of one row, and has no parameters to store or distrust.

There is one for each partition, cached apart from its index, so scans never bring filters into memory.

## Wrong guesses
None measured.
