# B286: A remade topic was never read, and a new partition only late

## How it showed

An independent test of the bridges remade a topic under an idle bridge, which then wrote nothing. A new partition waited five minutes.

## Cause

The client follows a topic under its first ID, and asked for metadata every five minutes.

## Fix

A bridge that sees a new ID joins its group with a new client. The client asks every 5 s.

## Test

`ingest.TestBugATopicThatIsMadeAgainOrGrowsIsReadWhole`.

## Cost

Two more requests for metadata in 5 s.
