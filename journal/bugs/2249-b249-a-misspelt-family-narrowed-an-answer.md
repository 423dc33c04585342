# B249: a misspelt family gave fewer rows, and 200

## How it showed

An independent test of files and pages asked HTTP for two columns, one of a family that does not exist. The rows of that one were silently left out.

## Cause

Families were checked only if the answer was empty, since a description needs etcd.

## Fix

Every read checks them first, against a node's copy of the definition, and asks etcd only before it objects (`client.CheckDefinition`). The console's plot does so too, and the console refuses unknown parameters.

## Test

`TestAMisspeltFamilyIsRefusedThoughAnotherHasCells`, `TestTheConsoleRefusesAMisspeltFamilyOrParameter`.

## Cost

One small call for each HTTP read that names a column.
