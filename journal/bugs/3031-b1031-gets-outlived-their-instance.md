# B1031: gets went on under an instance's name that had been removed

## How it showed

By reading. A gateway is to refuse a removed name as soon as it hears of that, as a rule within a second. A connection's gets were answered for up to 2 s more.

## Cause

[The gateway's short cut](../1460-gets-share-calls.md) skips the checks that a like get has just passed, and relies on the owner's. Owners check tokens and tables, but know nothing of the names.

## Fix

The short cut asks whether the gateway still knows the name, which takes no call. If not, the get is served in full.

## Test

`bigtable.TestBugAGetIsRefusedAsSoonAsItsInstanceIsRemoved`.

## Cost

A look at the list of names for each get.
