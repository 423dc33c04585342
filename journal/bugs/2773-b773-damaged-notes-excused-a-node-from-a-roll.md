# B773: damaged notes excused a node from remembering a roll

## How it showed

[The check of the witnesses](../1225-the-check-of-witnesses-and-former-members.md) found it by reading. A log left a zone out, and went on though a running node beside one holder did not know of the new segment. That is the gap of B331.

## Cause

The nodes that stand in at a roll were chosen among those fit to be named, and since B670 a node with damaged notes is not. A roll's stamp is not kept in the notes.

## Fix

The stand-ins are chosen without regard to their notes.

## Test

`sim.TestBugARollGivesUpOnANodeWithDamagedNotes`.

## Cost

None.
