# B172: the loss of revisions that nothing rested on shut out clients, servers and a master

## How it showed

The promise check, with seed 515001 at 7329fbd1. One master was behind, a second came back on an old folder, and they elected a leader while the third was deaf.
Their records ended at revision 19437, and the storage nodes confirmed them. Running clients and two servers had seen 19438, and refused the cluster for good. The third master had 19441, and exited at every start.

The verdict named P1 because the last audit, by such a client, could read nothing. So the run shows neither a loss nor that there was none. It named P6 only because that fault is dealt for P6: no fenced server's write was seen.

## Cause

Storage nodes judge the records by stamps, on which all that is acknowledged rests. The others judged by any revision that they had seen, and so took their own cluster for a copy.
A roll or a change to a table has its stamp in two failure domains before it is acknowledged, so it cannot have been among those revisions. Settings, drains and publications of the time can:
see [B175](675-b175-a-cell-returns-with-lost-revisions.md).

## Fix

The vote marks the last timeline `Settled` if storage nodes ran through the restart in most failure domains, and the rest are in one domain or all consent from their own folders.
The first shows that it is no copy, and the second that a holder of every acknowledged stamp was asked. Then a client follows, a server starts again within its process, and a master catches up.
The nodes decide, so earlier clients gain too. A late storage node still stays out, since it may have obeyed a master that was replaced.

To have followed the last timeline is not enough to have run through it: a copy's nodes do that until its first master starts. A node must have seen the time published in it.

**What is left.** If most storage nodes have restarted too, a client sees just what images of all disks would show it, and must refuse. But if nodes only miss the vote, their later consent could settle the timeline, and does not.
That needs a key of its own, since stamps are conditional on the history's.

## Test

`sim.TestClientsAndServersGoOnWithoutRevisionsThatNothingRestsOn` and `accidents.TestAMasterGivesUpRevisionsThatNothingRestsOn` fail without the fix.
`sim.TestAClientRefusesACopyWhoseStorageNodesStartFirst` fails if following counts as running through. `sim.TestBugAClientStaysOutThoughTheLateStorageNodesAgree` is an expected failure.

## Cost

One field in each vote, and one for each past timeline. A master of an earlier version drops them, which only brings the refusal back.
