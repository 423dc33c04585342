# B473: a token with a limit evicted its own HTTP writes

## How it showed

An independent test of the gateways sent bodies of 2.8 MB, two at a time, with a limit of 1 MiB/s. Three of eight got 503.

## Cause

A write that waited out the limit for 2 s counted as stalled, also in the token's own share (B429).

## Fix

In that share, only an upload can stall.

## Test

`httpapi.TestBugALimitedTokenEvictsItsOwnWrite`.

## Cost

Such a token's write to a tablet that is away can keep its next large body waiting for 30 s.
