# B542: endless retries logged nothing

## How it showed

A review of the design read that a record which cannot be decoded would hang a drop, a split or a start in silence.

## Cause

`backoff.Until` retries every error, and few of its callers log one.

## Fix

A node's context carries its log. A loop reports an error that has lasted for a minute, and again each time that span doubles, unless its kind says that waiting cures it.
The loops still go on. They hold a name or a lock until a change is settled, and to give up would leave it half made.

## Test

`backoff.TestBugAFinalErrorIsRetriedInSilence`.

## Cost

More lines in the log during a long outage of etcd.
