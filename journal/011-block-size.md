# How big a block is, and where it ends

## Problem
Each block pays for its headers and its compressor's tables, which favours big blocks. A point read decodes a whole
block, which favours small ones.

## Options
One device's rows. Times are the best of 25 on a busy machine, and moved by half between runs.

| before compression | fleet, B a row | decode the block | five text columns, B a row | decode the block |
| --- | --- | --- | --- | --- |
| 8 KiB | 16.26 | 2 µs | 33.1 | 20 µs |
| 16 KiB | 15.47 | 6 µs | 25.0 | 33 µs |
| 32 KiB | 15.05 | 12 µs | 22.0 | 55 µs |
| 64 KiB | 14.83 | 14 µs | 18.1 | 75 µs |
| 128 KiB | 14.73 | 42 µs | 16.9 | 149 µs |

## Choice
Aim for 32 KiB. From 12 KiB on, a block ends early where two keys share less than any other neighbours in it, which is
usually between devices. It never passes 48 KiB, unless it is one cell. The writer decides as it goes, so it copies
nothing twice.

Whole sections of fleet rows, with index and filter:

| rows of each device | 1 | 3 | 10 | 30 | 100 | 400 | 4,320 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| bytes a row | 27.3 | 27.9 | 19.5 | 17.6 | 16.7 | 16.5 | 16.4 |
| ns a row to write | 234 | 166 | 154 | 151 | 147 | 131 | 113 |

So a flush should wait for about a hundred rows of each device when memory allows.

## Wrong guesses
None measured. Text would gain a fifth from blocks twice the size, which we have left for the sake of point reads.
