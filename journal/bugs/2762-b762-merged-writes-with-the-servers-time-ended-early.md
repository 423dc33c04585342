# B762: small writes with the server's time still ended after 30 s

## How it showed

A table server was frozen, and the master was away for 42 s. Python's data client had 32 puts with the server's time under way, each with 120 s. All failed after 30 s, and it retries none of them.

## Cause

B650 gave such writes ten minutes, but only those that are served alone. A connection's small writes are merged once it has had an answer, and a merged write had 30 s.

## Fix

Writes with the server's time are merged apart from the others, and have the longer time. If their deadlines differ, those that are refused at the earliest go on alone.

## Test

`bigtable.TestBugMergedWritesWithTheServersTimeEndBeforeTheirDeadline`.

## Cost

A round with both kinds of write makes two writes for a server. A write that has reached the frozen server still ends as unknown.
