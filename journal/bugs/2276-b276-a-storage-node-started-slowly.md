# B276: a storage node took minutes to start

## How it showed

In [the release's long run](../1037-the-check-of-the-release-on-many-machines.md), restarts took up to 10.6 minutes. An independent test of storage then gave a node notes of 150 to 315 segments, and started it 40 ms from etcd: it took 47 to 99 s.

## Cause

Before it served, the node handed in every note in its file, in series, with up to four reads of etcd each. The file has up to 4,096, nearly all of segments that were closed long ago.

## Fix

With more than 32 notes due, the node lists the segments once. It hands in only the notes of open segments, and the latest of each log if that has yet to be recorded, 32 at a time.
A first trial skipped only the earlier segments of logs that are listed, which left all notes of forgotten servers. No note is dropped sooner than before, since etcd may go back.

A journal's segments are also restored side by side, and each step of a start that takes a second is logged. That this was the cause in the long run is likely, and not proven.

## Test

`witness.TestBugEachOldNoteCostsReadsOfTheRegistry`.

## Cost

One listing of the segments in a round with many notes.
