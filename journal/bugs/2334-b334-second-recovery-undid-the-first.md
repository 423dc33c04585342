# B334: A second recovery undid the first

## How it showed

An independent test of the operator's tools recovered a master twice with `--accept-loss`. All that was written in between was gone.

## Cause

The savers offered their files, and then saved the last routine revisions from memory. The second recovery took those for copies that the first had overlooked.

## Fix

A recovery records the nodes whose offers it covers, and their copies cannot show it to be a mistake. Comparing the last significant change would have missed a save that was late.

## Test

`snapshot.TestBugASecondRecoveryUndoesTheFirst`.

## Cost

A field in the record of the attempt.
