# B772: a former member on an empty folder counted as listed

## How it showed

[The check of the witnesses](../1225-the-check-of-witnesses-and-former-members.md) found it. Three drained nodes had left their volumes, and had the only copies. They booted once without their disks. Back on their own, they were not read from, and reads said that a file was damaged.

## Cause

A former member left the list once it had been listed and the members lacked nothing of that listing. An empty folder passes that test. Before B614's fix, a node that returned with files was recalled.

## Fix

A former member on an unconfirmed folder is awaited like one that is gone: until the collector finds every needed file on the members, or a person confirms the folder.

## Test

`sim.TestBugAFormerMemberOnAnEmptyFolderCountsAsListed`.

## Cost

The drain of a node on an unconfirmed folder takes until the next collection, or `tern forget-disk`.
