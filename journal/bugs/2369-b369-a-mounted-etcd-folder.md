# B369: A recovery left a master with a mounted etcd folder unable to start

## How it showed

An independent test of the masters' records ran `recover-master` where `etcd/` was a mount point. It failed, and so did every later start.

## Cause

B217's fix renames the folder after the draft has become final, and a mount point cannot be renamed. A link had always failed, since the copy did not follow it.

## Fix

Such a folder is copied aside, emptied, and filled from the draft. The draft goes last, so a start after a kill does it again. `lost+found` is left alone.

## Test

`embedded.TestBugARecoveryCannotReplaceAFolderOnItsOwnDisk`, with a link. A mount takes root, and was tried only outside the suite.

## Cost

A kill can leave a second, partial `etcd.before-recovery-*`: the earliest is the whole one. A master that must rejoin the others still renames the folder.
