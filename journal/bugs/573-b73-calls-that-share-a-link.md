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

By reading, and by repeats of `TestThousandsThatNeverReadNeitherFillMemoryNorStarveOthers`, whose peak stayed under 1,260 MiB.

A further reviewer ran 64 reads of 2 MiB at 16 MiB/s, and 300 scans of 600 KiB at 30 MiB/s. So too 64 uploads of 2 MiB and 6 of 20 MiB, at 16 MiB/s. Those held.

**Many small uploads broke it.** 600 writes of 200 KiB shared a connection of 16 MiB/s, and the gateway hung up 5 and 4 times in two runs. With 100 KiB each it hung up twice.
Each call may send 64 KiB before it is let in. Those bytes counted towards the shares of the calls that had been let in, which so seemed to have had their turn.

A piece of a request is now also excused until 64 MiB have crossed, which is all that one connection's calls can send unasked. The connection must still move 8 MiB/s.
`admission.TestBugUploadsThatWaitForRoomMakeOthersCountAsStalled` lost all 600 writes before, and `budget.TestACallerIsExcusedOnlyForTheBytesAheadOfIt` is the opposite case. The first case then passed with no hang-up.
The cost is that a caller who keeps its connection that busy can hold a request's room for up to 8 s for each MiB.

**Trickling broke it.** A third reviewer turned that cost into a stop. One caller sends 160 KiB/s of a write of 16 MiB, and 9 MiB/s of frames that mean nothing. A write of 100 KiB on a new connection is then refused after 30 s
(`admission.TestBugAnUploaderThatTricklesOnABusyLinkKeepsOthersOut`). Without those frames the caller is cut off, and the write gets in after 20 ms.
Without the 64 MiB the same attack works too, if the caller also leaves 49 small calls unfinished, since they shrink each share.

No repair was made at first. Such a caller could as well send real small calls, and would then look like an honest one whose large upload shares a busy link. A limit on a request's whole time would hang up on both.
The fix stays, since the old bug hit honest clients and this one needs ill will, and a token where tokens are used.

## A caller that trickles on a busy link

**Cause.** Nothing bounded the sum of a link's excuses, and any bytes earned them.

**Fix.** The budget of requests judges the outcome, and not the bytes (`budget/turnover.go`). While calls wait, it sets that time against the time that the requests which it lets in would take at 8 MiB/s.
Once it is 12.25 s behind, which is the time for the whole budget and 64 MiB, each holder must send its own pieces at that speed. That applies only if a call of another connection has lacked room.
So a caller that trickles delays others by 12 s once, and after that by no more than if it had really sent its requests. Each further connection of its own earns it 2 s, for a request of 16 MiB, and 12 s for a larger one.

**Test.** `admission.TestBugAnUploaderThatTricklesOnABusyLinkKeepsOthersOut` is no longer an expected failure: the write gets in after 12.3 s. `admission.TestBugUploadersThatTrickleKeepOthersOutInOtherWays` has four connections,
and a request of over 16 MiB. Both fail without the fix. `budget.TestLinksLoseTheirExcuseOnlyIfTheyKeepOtherLinksOut` has the opposite cases.
In a throwaway test, two connections of 16 MiB/s kept 300 writes of 200 KiB and 24 of 2 MiB under way for 15 s, and none failed.

**Cost.** An honest connection is cut off if its large uploads crawl among its other calls, and keep another connection's out for 12 s. Writes can still wait that long, so one with a nearer deadline is refused until then.
The 12 s are a sum, so no one call need have waited that long. In a review, two connections of 16 MiB/s each kept 400 writes of 12 KiB and four of 8 MiB under way for a minute.
One was cut off once, and six of 130,000 writes ended with `UNAVAILABLE`. None did without the fix, or with 100 small writes each, or in seven other mixes.
No format or protocol has changed. Speed: not measured.
