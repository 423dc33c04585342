# B251: a restored table lost its size limit and its Bloom setting

## How it showed

An independent test of backups restored a table that had `--max-bytes`, and wrote past the limit.

## Cause

A backup's record took a list of fields from its table, and later fields were never added to it. A copy's manifest had only the families.

## Fix

A backup takes the whole definition, less the protection and the instance. The manifest has the three settings. Off-site points already had the whole definition.

## Test

`archive.TestBugABackupAndItsCopyKeepTheWholeDefinition`.

## Cost

The manifest has three more optional fields. `copy-in` sets the size limit and the tiering just after the table appears.
