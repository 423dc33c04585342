# B1232: a server's restart ended an import at `--max-future`

## How it showed

An independent test of the fix of B1065, before any release, piped in lines of which some were 62 s ahead, into a table that allows a minute. They were left out until a server restarted. Then one was sent and refused, which ended the import.

## Cause

The import judged lines by its upper bound on the servers' time. That had been the fastest server's, and was now 3 s ahead while one could not be asked.

## Fix

It judges lines by the time of the catalog's server, as an import that chooses no timestamps always has. The bounds are only for choosing timestamps and waiting for them. A timestamp that the import chooses is no longer judged, since it is not written before its time.

## Test

`transfer.TestBugWideBoundsMoveTheTimeByWhichLinesAreJudged`.

## Cost

One more call a second to the catalog's server. A line that lies between two servers' limits, whose clocks differ, can still be refused by the slower.
