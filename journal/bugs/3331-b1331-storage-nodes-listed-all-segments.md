# B1331: Each storage node listed the segments of all logs

## How it showed

In the main job at full size, with logs of 32 MiB, the three masters sent 53 to 93 MB a second, in bursts. Profiles of twelve storage nodes had `AllSegments` under `witness.Book.HandIn`.
Reading found two more such calls in a node's start. After a power cut each of 397 nodes would make one to three of them, for some 10,000 records each. Nothing was lost or wrong.

## Cause

B276's fix replaced a look-up for each note by one listing, whenever over 32 notes were due. That is cheaper only while the cluster has few logs. A witness in a busy cluster often has so many.
The start listed all segments to tell a file that was moved away from one that was deleted, even if no file was absent.

## Fix

- A witness sorts its notes by log. If a log has more than two, it reads that log's head, and hands in only the notes of the open segment and of the latest.
- A start lists only the logs of which a journal names a segment that has no file, or of which a mark is left over. It still lists all if a journal or its mark cannot be read, since that may be of any segment.

## Test

`store.TestBugAStartReadsTheRecordsOfAllLogs` reads 3 records among 100 logs, and read 200. `witness.TestBugEachOldNoteCostsReadsOfTheRegistry` now has 100 other logs, and counts the entries of listings.

## Cost

A witness with old notes of very many logs makes a few small reads for each.
