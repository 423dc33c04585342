# B390: a stale word was believed though no master led

## How it showed

A second reader of the copies of the time listed it as K22. A test of the follower repeated it: a leader's first record lands a minute late, and 10 s on, reads no longer wait for the cells that fell due in that minute.

## Cause

A server that a new leader's word had set back doubted it for 10 s of its own time, whether or not anybody led.

## Fix

The doubt now ends with a prompt poll, or once a leader has vouched or published 10 s beyond that word.

## Test

`clock.TestBugAStaleWordIsBelievedThoughNoMasterLeads`, which failed without the fix.

## Cost

In that state, a read of a cell that may be due waits until a master leads.
