# B31: a folder that was found to be old was believed after a restart

## How it showed

An old backup was unpacked into a node's new folder. The node found it old, and the log stayed in doubt. After one more restart the log was sealed without its last ten records.

## Cause

The folder had two identity files. The node took the last by name, and renewed only that one. At the next start the other could come last, and the registry still knew it as intact.

## Fix

A folder with several identities is none of them. It gets a new one, which is synced before the others are removed. Each of them must be this node's, in this cluster.

## Test

`wal.TestBugOldCopyIsBelievedAfterARestart`.

## Cost

None.

## Second review

The test fails with the fix undone: 60 records were acknowledged, and the log was sealed at 50.
