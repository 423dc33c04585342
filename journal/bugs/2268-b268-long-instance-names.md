# B268: long instance names filled the room for all tables' definitions

## How it showed

An independent test of limits and rights found it. 41 tables with instance names of 1 MiB made the operator's next table fail.

## Cause

Only the gateway checked the length.

## Fix

The master checks it for a new table, a backup and a restore. Stored names stay as they are.

## Test

`TestAMasterStoresNoLongInstanceName`.

## Cost

None.
