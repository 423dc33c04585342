# B197: cancelled reads kept a gateway's connection ever further behind

## How it showed

[978](../978-tests-that-failed-by-chance.md) ended this for small writes, and left reads untried. So its test was run with reads in their place: 32 callers cancel reads after up to 20 ms, while 16 on the same connection make 20 writes each.
With `-race` and four threads on a part of one core, writes failed at their deadlines in both runs, and the backlog outlasted the 40 s of cancelling by 30 s.

## Cause

The connection's reader started a goroutine for each read as soon as it had its headers, 16 at a time, though the cancellation was already in its buffer. Callers who cancel do not slow down, so it fell behind, and with it the answers to the pings that writes wait for.

## Fix

The reader holds every call, as it held small writes, until it has read what is in its buffer. It ends those that are cancelled by then itself. The same trial took 9 to 12 s in four runs.

## Test

`admission.TestACallThatIsNeverMergedIsNotServedIfReadWithItsCancellation`.

## Cost

A call begins after the rest of up to 32 KiB has been parsed. One still gets its goroutine at once if its headers are over 1 KiB, or if its connection has had no success yet, since a held call is in no budget.
