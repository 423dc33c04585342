# B35: A replaced master that had no storage nodes said "no table"

## How it showed

The only master hung just after `tern init`, and was replaced by a copy of its disk. When it woke, it told clients that tables which existed did not.

## Cause

A master asks the storage nodes to vouch for its records before it answers. With no volume it had nobody to ask, and answered.

## Fix

With no volume, `files.Client.CheckTimeline` fails with a retryable error, and the directory names no timeline, so the client goes on to other masters. Only the commands for repairs work then.

## Test

`accidents.TestBugReplacedMasterWithoutStoresDeniesTables`.

## Cost

In a new cluster, `tern table list` waits for the storage nodes, where it printed an empty list. So do `tern token` and `tern settings`.

## Second review

On real processes, the replaced master was asked to list, describe, make, drop, read and write tables, and to list backups and tablets. It refused all of that. But it took settings and tokens, and a client that knows both masters
lost three of eight acknowledged changes: `accidents.TestBugReplacedMasterWithoutStoresTakesSettings`.

The exception for tokens and settings has been removed, and that test passes.

A token could be made straight after `tern init`, as docs/operations.md has it, on real processes with TLS.
