# B358: a count at a server with a slow link never ends

## How it showed

An independent test of the core delayed all that one server sends by 0.6 s. In 2 of 2 runs `tern count` of twelve rows failed after 75 s, though a scan succeeded. With 0.3 s it took 2 s.

## Cause

`client.watched` starts its watch before the dial. After a second it probes on a new connection, which takes two round trips and so passes the fixed `probeTimeout` of 1 s. The call is cancelled at 2 s, just before its answer, and so is every retry.

## Fix

Callers still wait a second for a probe, but the probe goes on for five. An answer that comes too late for them speaks for the node during the next 5 s, so the retry is not broken off.

Letting the wait grow with each failure was considered. It would have kept readers at a frozen server after its tablets had moved.

## Test

`sim.TestBugACountAtAServerWithASlowLinkNeverEnds`.

## Cost

A read at a server that freezes just after a pause is broken off after 5 s, and not 2.
