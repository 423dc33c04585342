# B604: the status drops nodes that have the only copies

## How it showed

It is what [B602](2602-b602-an-outage-in-a-drain-hid-sound-copies.md) left. While all the old nodes of a drain are off, they leave the status, and nothing says to start them.
By the code, two collections later it asks for a person, since needed files have no sound copy, but names no node.

## Cause

The status leaves out a lost node that no volume names. A volume forgets its former member once that is gone and the running nodes have nothing more to copy.

## Fix

**It is open.** The masters cannot tell an empty new member from a filled one while the others are off. Holding back replacements on that doubt would leave a last copy without repair.
The volume's record would have to say which members are filled, and keep all former ones until then.

## Test

`sim.TestBugTheStatusDropsDrainingNodesThatHaveTheOnlyCopies` is the expected failure.

## Cost

None.
