# B475: an addition that an older Go client retried counted twice

## How it showed

An independent test of the gateways cut the connections of Google's Go client v1.58.2 while it added 1 to many rows. Some sums were over 1.

## Cause

B375 took it that this client does not retry additions. That holds only from v1.59.0. Earlier ones retry them with no attempt number and no token.
We then held that nothing could mark the retry, which was wrong.

## Fix

That client returns the routing cookies of an answer's *headers*, and the gateway already pings before each write. So for an addition the gateway sends the headers first,
with a cookie that counts the attempt. A caller that has answered the ping has the cookie, and B375's rule does the rest.

Go clients before v1.41.0 return no cookies, and say so in their feature flags. Their additions to sums get `FAILED_PRECONDITION`.
Other callers without that flag, such as generated stubs, get `UNKNOWN` for an addition whose outcome is unknown, since their default retry is for `UNAVAILABLE`.

The trial of this design cut the connections of real clients again and again:

| client | counted more than once, before | after |
| --- | --- | --- |
| v1.58.0 | 370 of 9,715 | 0 of 11,969 |
| v1.41.0 | 434 of 8,556 | 0 of 9,452 |
| v1.40.1 | 383 of 12,688 | refused |

With the final code, v1.58.0 counted 0 of 12,140 rows twice and v1.41.0 0 of 11,834, and v1.40.1 was refused.

## Test

`bigtable.TestBugAnAdditionThatIsRetriedWithNoMarkCountsTwice`, `TestAnAdditionThatWasOnlyRefusedIsRetriedWithoutANumber`, `TestAnAdditionWhoseAnswerIsLostGetsACodeThatNobodyRetries`.

## Cost

An addition whose connection breaks ends as `UNKNOWN`. An HTTP/2 proxy answers pings itself, so behind one the cookie may not have arrived.
A program on bare stubs that repeats an addition after a broken connection still counts it twice: nothing tells it from a program that does not.
