# B431: a large volume had to be listed in one call

## How it showed

It was K52, from a reading of [B108](608-b108-found-by-reading.md). A listing of over 320 MiB or 10 s always failed, so that volume was never repaired. It was not reproduced at that size.

## Cause

One call had all files, under one timeout.

## Fix

The master asks for pages of about 65,000 files, each with its own timeout. A file's name decides its page, so none is missed while others come and go.

## Test

`store.TestBugAVolumeIsListedInOneReply`, `files.TestThePagesOfAListingHaveEveryFile`.

## Cost

A node walks the volume once for each page. One of 0.1.0 answers each with the whole listing.
