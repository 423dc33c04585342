# An import of many files

## Problem

History comes as thousands of files. A shell's loop cannot resume, since a finished import leaves no progress file, and to write a file again can undo a later one.

## Options

| thousand readings a second | files of 500 lines | of 10,000 |
| --- | --- | --- |
| a shell's loop, at 8f7372ed, on 12 quiet cores | 5.9, 6.8, 6.1 | 66, 58, 63 |
| **eight files at once, in order for each row**, in turn with that | 91, 100, 99 | 503, 525, 528 |
| one command, one file after another: one run on six cores of a busy machine, into one tablet | 23 | 144 |
| eight at once, likewise | 76 | 281 |

One file of five million lines takes 900 to 1,170 on the 12 cores. Files side by side in no order were not tried: of two values for one cell, either could win.

## Choice

Each file has its own import and progress. It enters a list of finished files before it loses that, so no kill falls between the two. A finished file is known by its size and time, since to read years again would take as long as the import.

A file writes a row only once each earlier file has ended, or has been read through and lacks that row. Files whose timestamps the import chooses still go one at a time.

Values that a later file replaces are not counted, as they are within a file: a run that resumes does not read the earlier ones.

## Wrong guess

That the syncs of the progress files were the cost of a small file. With those in memory it took as long. Of its 21 ms, 12 went before the first write, mostly in questions to the cluster, and 6 in waiting for the last.

## The bridges

One run each, with a million messages of ten fields (50,000 for MQTT), and everything on six cores of a busy machine: Kafka 325,000 a second from 12 partitions and 377,000 from one, MQTT 130,000,
and imports 348,000 to 472,000 by format. So small files were the worst gap, and the bridges were left alone.
