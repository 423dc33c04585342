# B114: Masters on old disks used a Raft term again

## How it showed

It was found by reading, in the review of [B17](517-b17-masters-undid-committed-entries.md), and then shown with three members of etcd in one process. One hung. The other two went back to copies
from before the last election, and went on. The first woke, followed their leader, and denied a key that they had committed. It never noticed.
In a cluster, the storage nodes usually refuse such a start before its log is long enough for that.

## Cause

Raft takes two entries with the same index and term for the same entry. The old members elected a leader in the term that they had forgotten.

## Fix

A member that starts from its own data without a quorum of others first raises its term to 16 times the Unix time (`skipUsedTerms`). The member that hung then cannot append,
notices that, and catches up as in B17. Members that start in the same second take the same term.

This rests on the clock. After a start with a clock that was far ahead, terms rise one by one again until that time has come.

## Test

`etcd.TestBugOldMembersUseATermAgain`, which failed three times of three without the fix. `etcd.TestAMemberThatCannotAppendIsNoPartOfAQuorum` needs two members whose term is later than the third's.
It gave them ten more, and now gives them an hour more. Its checks are unchanged.

## Cost

Such a start can take one more election, which is up to a second. Not measured. Terms are large numbers now.

## Second review

It held in three runs each of three members that restarted together with terms from equal clocks, from clocks up to an hour apart, and from one clock 200 years ahead. They served within a second, and lost no key.
The limit above is real: after one start with clocks that were ahead, the first case shows again (`etcd.TestBugOldMembersUseATermAgainAfterAClockWasAhead`, which failed three times of three, and is expected to). No fix was tried.
The changed test is as strict as it was: it fails three times of three if a read passes for a quorum's write.

`TestAnOldLeaderSurvivesAMemberWithALongerLog` failed once under the race detector, with no snapshot sent. It needs the old members' leader to have the later term, which since this fix depends on the second
in which each member starts. That is the likely cause; the failure did not come again in 20 runs. Its setup now gives the old members that term, as that of `TestAMemberThatCannotAppendIsNoPartOfAQuorum` does.
