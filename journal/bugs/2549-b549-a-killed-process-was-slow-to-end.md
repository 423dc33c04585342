# B549: a restart gave up on a killed process that was slow to end

## How it showed

`e2e.TestUpComesBackWithItsData` once found a killed master's port still taken, under the race detector on crowded cores (K72).

## Cause

A killed process keeps its ports and its folder's lock until its last thread has ended. That needs a core, and the end of any sync that is under way. A restart waited 2 s, and then blamed another process.
That this was what the test met is inferred: a process that is held at its exit gives the same error.

## Fix

The three waits, for a node's folder, a node's port and the ports of `tern up`, are one function. On Linux it goes on for up to a minute while a process of the same program has had SIGKILL and has not ended.
A longer wait in every case would have delayed the error for a port or a folder that is really in use.

## Test

`e2e.TestBugARestartGivesUpOnAKilledNodeThatIsSlowToEnd` holds a killed master, or storage node, at its exit for 8 s. It skips where no process may be traced.

## Cost

A real conflict is reported later while any killed `tern` of the machine lingers. On other systems, and for a process in another container, the wait is still 2 s.
