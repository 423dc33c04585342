# B1137: a new server with some load got no idle tablets

## How it showed

An independent test of the limits added a fourth server to three that had 3,000 idle tablets. It was dealt a new table with 250 reads a second, and after 120 s had none of the others.

## Cause

A move for size had to leave the receiver's load within half the tolerance, even if the tablet had no load. Moves for load begin only at the whole tolerance, so a server between the two got neither. Nor did one beyond it with a tablet that cannot be split.

## Fix

A tablet whose load is next to nothing moves for size whatever the servers' loads. The bound is the one below which a move for load is not worth making, so no such move takes it back.

The write-up suggested tablets with no load, and receivers within the tolerance. But a tablet that was once read keeps a trace of load, and an idle tablet costs a hot server nothing either.

## Test

`balance.TestBugANewServerWithSomeLoadGetsNoIdleTablets`. On real processes the fourth server had 675 tablets after 2 s.

## Cost

A server with one hot row now holds its share of idle tablets, and those share its cores when they wake.
