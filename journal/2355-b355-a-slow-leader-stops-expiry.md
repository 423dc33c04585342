# B355: a leader with a slow link stops expiry

## How it showed

An independent test of the core delayed all that the leading master sends by 0.75 s, while another master led etcd. In 4 of 6 runs, a cell with an age limit of 5 s was returned 30 to 45 s after it was due. With the delay on another master it was gone.

## Cause

By reading, the race of B356. Only a leader raises `Record.Heard`, and it never gets to publish. Servers keep the watermark fresh, so `refuseOverdue` holds no read back.

## Fix

None yet. That of B356 should cure it.

## Test

`sim.TestBugALeaderWithASlowLinkStopsExpiry` is the expected failure.

## Cost

None.
