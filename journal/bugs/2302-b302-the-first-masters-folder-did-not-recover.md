# B302: the folder of the master that stopped first did not recover

## How it showed

An independent test of suspected faults stopped three masters in turn, and recovered from the first. It refused to serve without `--accept-loss`, though nobody had changed anything.

## Cause

Storage nodes had seen the next leader publish the time, and objected to any revision that the folder lacked.

## Fix

In a recovery they object only if the folder lacks a stamp, which all that is acknowledged has. If they have seen more than that, the master takes their saved copy, as with `--accept-loss`, and revokes no token.

## Test

`accidents.TestBugTheFolderOfTheMasterThatStoppedFirstDoesNotRecover`.

## Cost

Such a vote takes 3 s. Under load a log may roll between the stops, and the flag is then still needed.
