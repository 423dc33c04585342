# B110: After an accepted loss, a segment whose volume had moved was taken for deleted

## How it showed

`accidents.TestBugAcceptLossDoesNotWaitForNewerStores` failed once on a busy machine. The master "passed over" both logs of the only server, and every table was gone.

## Cause

The segments' first holders had been drained, so they were intact and lacked the files. The volume's new members had them, but were starting again, as every node does after a recovery.
`wal.ForgetDeleted` ignored errors from nodes that were not holders.

## Fix

A segment counts as deleted only once two present members of its volume have answered too.

## Test

`wal.TestBugAMovedSegmentIsTakenForDeleted`.

## Cost

After an accepted loss, a log whose first segment is missing waits for two members of that volume.

## Second review

Each of the three new members was made to run, be down or have an empty disk, in all 26 ways that leave a copy. With two empty and one down, the segment was forgotten: `wal.TestBugWipedMembersVouchForADeletedSegment`.
A member's word counts even if its disk is new.

A member that is a stand-in no longer counts, and that test passes. If two are, the log waits for the third.

A further reviewer started all three members on empty folders, as a late mount does. None failed to answer, so the rule was never applied, and the segment was forgotten:
`wal.TestBugMembersOnEmptyFoldersVouchForADeletedSegment`. The rule now holds whoever answers. The log then waits until two members have their disks or are refilled, or a person gives the disks up.

Another reviewer saw that test fail without the change, and looked for waits that never end. A moved segment was really deleted, and none to three of its members had new disks.
With up to two the segment was forgotten without a person, in under 0.2 s. With three it was after `tern forget-disk`. Each case ran three times.
