# B515: garbage outlasted its bounds under weekly reboots

## How it showed

A reading of the collector listed it as K63.

## Cause

The list of garbage that no further hold keeps was one value in etcd, so it had at most 8,192 files a week.

## Fix

It is stored in parts, with the differences between Seqs, and has all the files. The choice of the largest is gone.

## Test

`filegc.TestBugAllHeldGarbageComesDueHoweverManyFilesItHas`.

## Cost

About 3 bytes in etcd for each held file.
