# B560: no command said that an outside etcd was refused

## How it showed

An independent test of operations restored an outside etcd. `tern status` said to check that masters run, a restarted master exited, and no log had the cluster's ID.

## Cause

A master that had served went on answering as if none had been elected. One that was starting took the refusal as fatal. A storage node logged the ID only from its second start on.

## Fix

A master answers every call with the refusal while that stands. One that is starting does so for 10 s, and then proposes its records again, as a running one does.
A storage node logs the ID when it first joins.

## Test

`accidents.TestBugNoCommandSaysThatAnOutsideEtcdWasRefused`. The line of the log was checked by hand.

## Cost

None.
