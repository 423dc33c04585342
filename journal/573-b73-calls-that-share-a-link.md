# B73: Calls that shared a link counted as stalled

## How it showed

64 reads of 2 MiB shared one connection that read 100 MiB/s. The gateway hung up 18 times in 15 s, and 154 rows of 320 came.

## Cause

Each call was held to 8 MiB/s by itself, and the whole connection was closed for it. Uploads were judged in the same way.

## Fix

`budget.Link` counts what crosses a connection. An overdue call is excused while the connection moves 8 MiB/s, until its even share of those bytes has been twice what it needs.
So a caller cannot keep an answer for ever by reading others. Answers may now stay longer, so a read keeps its place among the 192 until its answer has been sent.

## Test

`TestBugCallsThatShareALinkCountAsStalled`, `TestCallersThatShareALinkAreJudgedTogether`.

## Cost

A caller that keeps its connection busy can hold room for longer. Reads wait for a place while 192 answers of over 16 KiB are unsent. One more lock for each read or write of a socket (not measured).

## Second review

By reading, and by repeats of `TestThousandsThatNeverReadNeitherFillMemoryNorStarveOthers`, whose peak stayed under 1,260 MiB. No new attack was written.
