# B484: An outage ended a bridge's check of case

## How it showed

An independent test of the bridges' fixes froze the server at a bridge's first message. From then on the bridge made `Speed` beside `speed`.

## Cause

The table's columns were read once, and a timeout was kept as the result.

## Fix

A bridge repeats the read while the cluster is unavailable.

At first each try had 5 s. An independent test of that fix gave a bridge a token with a limit, under which the read takes longer, and the bridge never wrote. Now a repeat gets twice the time of the longest try.

## Test

`ingest.TestBugAnOutageAtTheFirstMessageDoesNotEndTheCheckOfCase` and `ingest.TestBugABridgeWritesIfItsTableIsSlowToRead`.

## Cost

A bridge's first message waits for the table's first and last tablets, and for the read of 200 rows within its token's limit.
