# A gateway's refusal is UNAVAILABLE, with a detail

## Problem

The gateway said "refused" with `ABORTED` and "unknown" with `UNAVAILABLE`. Stock clients retry only the second (B650), but our checkers and some programs need the difference.

| client | retries a write on | heeds `RetryInfo` |
| --- | --- | --- |
| Python, data | `UNAVAILABLE`, `DEADLINE_EXCEEDED`; never with the server's time or an addition. `SampleRowKeys` has the same two codes | no |
| Python, classic | those and `ABORTED` | no |
| Go v1.60.1 | those and `ABORTED`; never with the server's time or an addition | only on writes that it would retry |
| Java, HBase adapter | `UNAVAILABLE`, `DEADLINE_EXCEEDED` | on a call, not on an entry |

The Python and Go rows are from their source. Java's is from the report of the bug.

## Options

1. Never answer before the deadline, so that the client sees its own timeout. Every refusal becomes an unknown outcome, the acknowledged entries of a batch are sent again, and a write cannot make way for others.
2. `UNAVAILABLE` for more causes, one by one, as B99 began. Each cause that is missed loses batches, and there were three places that changed codes.
3. `UNAVAILABLE` for every refusal of every call. A program that repeats a conditional write or a drop on `ABORTED`, as the manual advised, would stop doing so, and gain nothing.
4. As 3, but `ABORTED` stays for the calls that no stock client retries.

## Choice

Option 4. `StatusOf` gives `UNAVAILABLE`, and `StatusOfCall` turns it into `ABORTED` for twelve calls. `AsUnavailable` and `slowServers.judge` are gone.
The detail is an `ErrorInfo` of its own. `RetryInfo` alone would have done, but it says "try again", and a proxy may add it.

No code makes a client retry a put with the server's time, or an addition. So the gateway does the waiting for those: up to the deadline, or ten minutes, which is what Python gives a batch.
They still make way when others need their room. Writes that clients do retry keep the 30 s, after which they give back their memory.

A batch whose entries share an error now has that status encoded once, where it was encoded for each entry.

The cookie that lets a refused addition be retried (B375) was withheld if any entry's outcome was unknown, even a put's. Now only additions count.
A repeated addition whose table could not be looked up ended as `UNKNOWN`, even for a maximum. It now gets a code that is retried, without the detail.

## Wrong guesses

That `RetryInfo` makes every client retry any code. It was read in one client and assumed of the others.

## Tests that changed

- `TestWritesThatWereNeverSentAreAbortedBeforeTheDeadline` became `TestCallsThatWereNeverSentAreRefusedUnderACodeThatIsRetried`, with three more cases.
- The overload test forbade `ABORTED`, which a write can no longer get. It now forbids every code but `UNAVAILABLE`.
- `tern bench chaos`, `test/promises` and `test/outside` take the detail for a refusal. So they now also judge the refusals that were `UNAVAILABLE` before, which they had to take for unknown.
