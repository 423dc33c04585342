# B362: A change that was never committed voided the saved records

## How it showed

An independent test of the operator's tools recovered from the folder of a leader that had died with a drain in its log. A table that the others had made since was gone.

## Cause

A recovery commits the whole log, since its tail may have been acknowledged. The folder then had more of its timeline than any copy.

## Fix

If no copy continues the folder, one is taken whose history ended that timeline by a vote with no accepted loss, unless a voter has a stamp from beyond that end.

## Test

`snapshot.TestBugAChangeThatWasNeverCommittedVoidsTheCopies`.

## Cost

None.
