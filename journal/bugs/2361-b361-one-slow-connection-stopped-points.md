# B361: one slow connection to the bucket stopped all points

## How it showed

An independent test of B290's fix let one connection carry 7 kB a second. It got an upload of log, and the cluster took no point for minutes. No release has the bug.

## Cause

Since B290, a request whose bytes moved was neither ended nor repeated. That held for the uploads of flushes and for reads too.

## Fix

A slow read, upload or part gets a rival on another connection for a while, after a pause that doubles. Whichever has moved more bytes goes on.

Comparing a request with the store's others was rejected, since there may be no other large one, and giving up on a narrow link would bring B290 back. A first rival after 5 s was sent to stores that hang, too, so an upload gets it after 10 s.

## Test

`s3.TestBugOneSlowConnectionHoldsUpNoRequest`.

## Cost

On a narrow link a slow request shares the link with its rival for a fifth of the time. A slow connection still holds an upload up for 10 s.
