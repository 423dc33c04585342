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

This rests on the clock. The term has an era above the clock's bits. A member whose stored term is over a minute ahead of its clock begins the next era, so terms follow the clock again at once (`freshTerm`).
A clock before 2025 or after 3000 is ignored.

## Test

`etcd.TestBugOldMembersUseATermAgain`, which failed three times of three without the fix. `etcd.TestAMemberThatCannotAppendIsNoPartOfAQuorum` needs two members whose term is later than the third's.
It gave them ten more, and now gives them an hour more. Its checks are unchanged.

## Cost

Such a start can take one more election, which is up to a second. Not measured. Terms are large numbers now.

## Second review

It held in three runs each of three members that restarted together with terms from equal clocks, from clocks up to an hour apart, and from one clock 200 years ahead. They served within a second, and lost no key.
After one start with clocks that were ahead, the first case showed again (`etcd.TestBugOldMembersUseATermAgainAfterAClockWasAhead`, which failed three times of three). The eras fixed that.
The changed test is as strict as it was: it fails three times of three if a read passes for a quorum's write.

`TestAnOldLeaderSurvivesAMemberWithALongerLog` failed once under the race detector, with no snapshot sent. It needs the old members' leader to have the later term, which since this fix depends on the second
in which each member starts. That is the likely cause; the failure did not come again in 20 runs. Its setup now gives the old members that term, as that of `TestAMemberThatCannotAppendIsNoPartOfAQuorum` does.

The eras were read by a third reviewer, who found nothing beyond what is left below. No wrong clock was tried again.

## What is left

If the start with the wrong clock is one that the old disks have forgotten, the member that hung has the later term. It wakes, wins an election, and answers from its own records:
`etcd.TestBugOldMembersHaveForgottenAClockThatWasAhead` is an expected failure. With eras, that includes a clock which was so far behind that it began one. And a clock that was under a minute ahead lets a term be used again within that minute.
Nodes that follow the new timeline do not use that member, since it lacks the key that their calls require.

No choice of term cures this: the old disks cannot know how high the forgotten one was. Members would have to compare their logs before they exchange Raft's messages.
That was not written, since etcd shows its log only by a read of the files, and old masters must still form a quorum with a newer one (B17).
