# B1061: any reader could speak for a replica

## How it showed

[The check of the second site](../1545-the-check-of-the-second-site.md) read it in the code. The walk over all calls and tokens then showed that a source let in the report of a replica from every token that may read the table.

By the code, a dashboard's token could thus hold up the table's consistency tokens, or take the 16 places so that a real follower exits. If it knew the second site's ID, it could make tokens consistent too early.
A planned promotion and the status do not go by these reports.

## Cause

A follower should not be able to write at its source, and the only lesser right was to read.

## Fix

A grant of its own, `tern token create --follow`, which includes reading. Admins have it too. `tern follow` tries it before it makes a table.

To ask for the right to write or for admin rights needs no new flag, but lets whoever has the second site destroy the first.
To tie each report to the token that first made it stops forgeries but no false replicas, and breaks when a token is rotated.

## Test

`e2e.TestEveryCallAndPageIsClosedToThoseWithoutTheRight` and `e2e.TestFailingOverAndBackWithTokensAtBothSites`.

## Cost

One more grant. A token that has it is still believed about every site.
