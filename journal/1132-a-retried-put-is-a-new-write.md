# A retried put is a new write

## Problem

A stock client sends a put again when its answer is lost, and so can undo a change that came between the attempts (B403). The argument that no system can avoid this says that
the retry has the bytes of a deliberate second write. This is an attempt to refute it, by somebody who did not write it.

## Options

1. **Know the retry by its bytes.** Two histories give the gateway the same input: a library that retries, and a program that writes the value again after a failed call. The second must be applied.
   Python's clients send no number and return no cookie, and the retry may reach another gateway on a new connection. We found no difference to use.
2. **Give a lost answer a code that nobody retries.** The usual cause is a broken connection, for which the client's own gRPC makes the `UNAVAILABLE`.
3. **Let a delete hide later puts with older timestamps,** as HBase does. That covers deletes only, and loses acknowledged writes that Bigtable's API says are kept.
4. **Mark the retry with B475's cookie, and refuse it.** This works for Go from v1.41.0 and for Java. But every batch in flight fails when a gateway dies, which is B650 again.
5. **Mark it, and apply it only if the row has not been written since the first attempt.** Servers keep that history in memory, and lose it in the very recovery that causes the retry. So this is option 4 when it matters.
6. **Put a name for the call in the cookie, and store that name with each row,** where deletes spare it. A retry that finds its name is acknowledged and not applied. This is sound for those two clients.
   It adds a stored cell to every reading, and a frame to every write, to protect programs that change one cell from two writers at once. It does nothing for Python or Node.

## Choice

The argument stands for clients that mark nothing, so the limit must be stated in any case. It is too strong for Go and Java: option 6 would work, and we reject it for its cost to the main job.
The limit is in "Where they end". `TestARetriedPutIsANewWrite` asserts it, and that a timestamp for each value avoids it for puts. It replaces the expected failure `TestBugARetriedPutUndoesAWriteThatCameBetweenItsAttempts`.

## Wrong guesses

Option 5 looked free, since a gateway's writes are already checked against the row's recent history. That history does not outlive its server.
