# B82: recoveries that can pass 60 s

## How it showed

Most masters freeze, etcd ends every lease when they wake, and every healthy server is fenced. With large logs, that recovery can pass 60 s. So can one with few survivors, or after a power cut with one node off.

## Cause

A server that loses its lease is always fenced, and a replay takes time by the size of the log.

## Fix

None yet. A fix for the first case seems possible, and has not been built: a server that could not renew takes a new lease for the same incarnation, on the condition that it is still `Alive`, and
the leader waits for that. These count on a lease never coming back, and each would need a new argument:

- `late.Guard` takes a missing lease for the end of a gateway's incarnation (B1);
- the collector does not ask a server without a lease which files it reads;
- the leader fences a server by ending its lease, and remembers only the first.

A leader that has not yet noticed the end of its own lease would also have to wait, or it buries the servers first.

## Test

`sim.TestBugAFreezeOfTheMastersCostsEveryServerARecovery` is an expected failure.

## Cost

None.
