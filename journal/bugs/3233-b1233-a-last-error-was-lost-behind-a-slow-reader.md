# B1233: a command's last error was lost behind a slow reader

## How it showed

An independent test of the fix of B1127, before any release, ran a failing command into a pipe that was full for 5 s, as with a pager. It exited with 1, and printed nothing.

## Cause

Every command's last error went through the queue of log lines, which a process gives up on after 5 s.

## Fix

Only a process that keeps a log gives up: a node, a bridge, `tern follow` or `tern up`. Any other command waits for its reader.

## Test

`logqueue.TestBugACommandsLastErrorIsLostBehindASlowReader`.

## Cost

None.
