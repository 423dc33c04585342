# Telling the truth in gRPC codes

## Problem
A write is acknowledged, refused or unknown, and a caller must be able to tell which. Reading Google's Go client showed three
ways in which a gateway would blur that:

1. The native client retries refusals until its context ends. Given the caller's own deadline, it would learn "never applied"
   just as the caller had timed out, and the entries that did succeed would be reported as timed out too.
2. The Go client retries any error that carries `RetryInfo`, whatever its code.
3. Behind `BIGTABLE_EMULATOR_HOST` it takes responses of 4 MiB at most, and reports a larger one as `RESOURCE_EXHAUSTED`,
   which to us means "never applied". The results of 100,000 entries pass that size if many carry a message.

## Options
For the first: refuse at once and leave all waiting to the caller, or wait inside and stop early. Stock clients do not retry a
write with server timestamps, so refusing at once would turn every tablet move into an error for them. Nothing was measured.

## Choice
A write waits until a fifth of its time is left, or half a second if that is less, and for 30 seconds at most. The price is
that a write still in flight at that moment is called unknown, though it might have finished in time. `RetryInfo` goes only
with `ABORTED`. Results are sent in responses of about 64 KiB. `MutateRows` fails as a whole only before anything is sent, or when
every entry was refused and the table does not exist.

## Wrong guesses
None so far.
