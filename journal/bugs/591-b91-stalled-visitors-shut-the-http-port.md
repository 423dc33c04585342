# B91: Visitors who did not read shut a node's HTTP port

## How it showed
With any token, some 530 connections that asked for a page and never read kept `/healthz`, `/metrics` and the console from everybody, even after the token was revoked.

## Cause
A connection could not be closed for room while its handler ran, and a handler waited for ever to write.

## Fix
A connection counts as stalled while a write to it is overdue, as on the other ports. So does one whose request has a body, which net/http waits for even if the page does not. They are closed only when the port is full.

## Test
`TestBugHTTPStallersShutOutHealthAndMetrics`.

## Cost
While all 512 connections are taken, a slow visitor may be cut off in the middle of a page.

## Second review
The code was read for other waits in which a connection cannot be closed, and the test was run again. Nothing was found. A good token whose 512 connections keep asking and reading is not cut off; that was not tried.

Later, 700 connections with a good token kept asking and reading, or dripped a body (by length, in chunks, or after `Expect`), or dripped a second request's headers. `/healthz` answered within 6 ms each time.
