# B481: A link that kept failing ended a bridge

## How it showed

An independent test of the bridges' fixes reset a lone bridge's link five times, 1.5 s apart. It exited, and blamed a rival.

## Cause

The fix of B414 counted every short connection.

## Fix

After a short connection, the next has an idle second one beside it, which asks for no session. It counts only if that one stays open.

## Test

`ingest.TestBugABridgeOutlastsALinkThatKeepsFailing`.

## Cost

The broker may log those connections.
