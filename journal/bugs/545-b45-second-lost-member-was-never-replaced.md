# B45: A volume's second lost member was never replaced

## How it showed
A whole rack was out for longer than `--lost-after`, and a node of another rack died. Its neighbours had room, but 7 of its 8 volumes stayed at one copy.

## Cause
The planner looked only at a volume's first member that was gone, and gave up if no node could take its place.

## Fix
It tries each member that is gone, and then each that is draining. It still changes one member of a volume at a time.

## Test
`TestBugSecondLostMemberIsNeverReplaced`, and `TestBugSecondLostMemberLeavesOneCopy` on real processes.

## Cost
None is known.

## Second review

In 1,500 random clusters with lost, draining and stopped nodes, the plan always came to rest, kept three domains, and left no lost member that a node could replace.
