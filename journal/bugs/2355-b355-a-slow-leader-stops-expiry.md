# B355: a leader with a slow link stops expiry

## How it showed

An independent test of the core delayed all that the leading master sends by 0.75 s, while another master led etcd. In 4 of 6 runs, a cell with an age limit of 5 s was returned 30 to 45 s after it was due. With the delay on another master it was gone.

## Cause

By reading, the race of B356. Only a leader raises `Record.Heard`, and it never gets to publish. Servers keep the watermark fresh, so `refuseOverdue` holds no read back.

## Fix

That of [B356](2356-b356-a-slow-leader-fences-nobody.md).

## Test

`sim.TestBugALeaderWithASlowLinkStopsExpiry`, which was the expected failure.

## Cost

Under such a leader a publication takes about 3 s. An age limit of a few seconds waits for it, and so does a read of a cell that is due.
