# B471: two tokens kept each other from large rows for ever

## How it showed

An independent test of the gateways had two tokens read a cell of 15 MB in turn. After one collision, an idle server refused both for ever. B87's own test also failed once on a crowded machine.

## Cause

B87's fix kept the place on top for the oldest claim. A call that was refused only for that got a claim of its own.

The crowded run's log does not show why the reader lost its turn. The code had two ways: a call that was refused before it had grown large might get no claim, and one attempt that came 3.2 s late lost it.

## Fix

A claim bars only the tokens that have had the place since it was made, and is made only while the place is taken. Every refusal counts, and an old claim lasts up to 9.6 s.

## Test

`budget.TestBugClaimsLockEachOtherOut`, `TestBugATokenThatHasWaitedLongLosesItsTurn` and `TestTwoGreedyTokensLeaveAThirdItsTurn`.

## Cost

After a token gives up, one that has had the place can be kept from it for 9.6 s.
