# B141: a master that hung through a restore stops a restored one

Open.

## How it showed

In a trial for B114, two masters went back to old folders while the third was frozen. One of the two had rejoined since its copy was made. When the third woke, that one stopped, and the masters had no quorum.

## Cause

A master that rejoins takes a new identity, and the old one is removed. The copy has the old one. The master that hung still has it down as removed, and says so when it is called. etcd stops at that answer, whoever gives it.
The other restored master refuses the third, since they have forked. The third starts again only if it has forked from most voters, and the identity that it has for the first no longer runs.

The third may be of any version. The test fails at ad33830 too, in three runs of three.

## Fix

None was built. etcd takes the answer inside its transport, where nothing can be added. A master of this version could withhold it until most voters agree (`withoutRemovals`), but that would not help with an earlier one.

## Test

`etcd.TestBugAMemberThatHungStopsARestoredOne`, an expected failure.

## Cost

None.
