# B267: A backlog took a bridge past its memory

## How it showed

An independent test of the bridges gave a bridge a backlog of 4 MiB in zstd, and it took 1.5 GiB. With 1,000 samples in each message it took over 2.5 GiB.

## Cause

Only compressed bytes bounded a fetch, and only the messages' own bytes what was decoded.

## Fix

A fetch is decompressed up to 16 times its size, and the rest is fetched again. Held batches are decoded in pieces of 2 MiB, only a few ahead of their writing. The decoding of one message stops when it has more fields than a write can hold.

## Test

`ingest.TestBugACompressedBacklogIsInflatedALittleAtATime` and `bridge.TestBugABridgeDecodesOnlyABoundedPartOfWhatItHolds`.

## Cost

A backlog that compresses very well crosses the network several times. One batch of a producer's is still decompressed whole.
