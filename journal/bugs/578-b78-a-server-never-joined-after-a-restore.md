# B78: A server never joined after a full restore

## How it showed

Every disk was put back to one snapshot while a server kept running. It stayed up, served nothing, and only its log said why.

## Cause

It had seen more than the masters had. That is also what a copy of the cluster looks like ([B33](533-b33-a-client-followed-a-copy.md)), so it must not join by itself.

## Fix

After 10 s in which it has found only a confirmed timeline that it does not know, and that lacks what it has seen, it exits with the reason and the status 3.
`deploy/tern@.service` does not restart it on that status, so a person still decides. It goes on waiting if the masters are in its own timeline or an earlier one, as is a replaced master that has woken.

## Test

`accidents.TestBugServerNeverJoinsAfterAFullRestore`, whose rig starts any node that has exited, and `TestBugServerThatIsLeftBehindExitsWithTheReason`.

## Cost

If the right masters return after those 10 s, the server has to be started by hand. A service manager that restarts it whatever its status lets it join a copy, as any server that starts does.

## Second review

No server exited in six runs of 140 s of random kills and pauses of one to three masters, four of them with 7b6468c among the masters. The rest was only read.
