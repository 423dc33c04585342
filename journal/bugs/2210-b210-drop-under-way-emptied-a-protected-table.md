# B210: A drop that was under way emptied a protected table

## How it showed

An independent test of the known suspects delayed an unforced `drop-rows --all`, protected the table and wrote a row. The drop then succeeded, and took that row too.

## Cause

Only the command looked at the protection, once, before it sent anything. `delete` and `alter --set` had the same gap.

## Fix

The command gives the client a guard, which judges a definition of the table. The request names that definition's version, and holds for no later one. After a refusal the client asks the guard again.

A check at the master alone was the first idea, and is not enough: its order can reach a tablet after the protection has. So each tablet compares the versions, under the lock that a change of its definition also takes.
`delete` never passes the master. It is now a conditional write whose condition is the version, and still needs only the right to write.

## Test

`clustertest.TestBugAGuardedChangeHoldsOnlyForTheDefinitionThatWasJudged` and `clustertest.TestBugATabletRefusesADropThatWasJudgedByAnEarlierDefinition`.

## Cost

Two requests and one order have a new optional field. Nodes of 0.1.0 ignore it, so the gap closes when all are upgraded. An unforced drop describes the table once for each attempt. Programs can still empty a protected table, as in Bigtable.
