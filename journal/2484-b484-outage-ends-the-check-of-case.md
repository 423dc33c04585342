# B484: An outage ended a bridge's check of case

## How it showed

An independent test of the bridges' fixes froze the server at a bridge's first message. From then on the bridge made `Speed` beside `speed`.

## Cause

The table's columns were read once, and a timeout was kept as the result.

## Fix

A bridge repeats the read while the cluster is unavailable.

## Test

`ingest.TestBugAnOutageAtTheFirstMessageDoesNotEndTheCheckOfCase`.

## Cost

A bridge's first message waits for the table's first and last tablets.
