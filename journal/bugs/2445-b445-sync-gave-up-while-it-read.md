# B445: `sync` gave up while it read

## How it showed

An independent test of the off-site copy had 96 MB in four files behind a link of 8 Mbit/s. Each `sync` gave up "without progress". It came with the fix of [B379](2379-b379-sync-confirmed-unread-objects.md).

## Cause

Only a whole object counted as progress, and only a new lowest count.

## Fix

Servers report unread bytes, and any fall from one point to the next is progress. A read that keeps failing at one place shows none.

## Test

`sim.TestBugASyncGoesOnWhileItReadsOneLargeFile`.

## Cost

None. A further `sync` still begins anew, since it vouches for what it has read itself.
