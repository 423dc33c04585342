# No folder confirms itself

## Problem

`--replaceable-disks` confirmed a refilled folder if it seemed to have replaced the last one. A node sees the same after a replacement as after a wrong mount, so each guess left a loss (B213, B394, B466).

## Options

1. More evidence: path, mount, type and UUID of the file system were all in use. None shows a disk that is detached, or out of a container's sight.
2. Delete the flag. Only whoever replaced the disk knows that the old one is gone. A prototype was +18 and -205 lines.

## Choice

The second. A script runs `tern check --wait 1h && tern forget-disk NAME`. The check goes by the same verdict on copies as the flag did (`replication/copies.go`), and the tests of B199 to B201 now hold it to that. The flag is refused like any unknown one. Old records' `Location`, `FileSystem` and `Replaceable` are ignored.

|test|what became of it|
|---|---|
|`store.TestBugAnyFolderReplacesOneWhosePlaceIsUnknown`, `TestBugAWrongDiskReplacesOneThatIsStillAttached`, `TestBugAWrongDiskReplacesOneThatIsOutOfSight`|Deleted with `checkReplaces`.|
|`datadir.TestAFolderIsElsewhereWhileItsDiskIsNotMounted`, `TestAScratchVolumeIsNotWhereAWholeDiskWas`, `TestAFileSystemIsNamedByTheLinkToItsDevice`|Deleted with `location.go`.|
|`replication.TestTheDiskOfAHolderThatWasLeftOutIsNoLoss`|Deleted with `lostOnlyOn`.|
|`accidents.TestBugReplaceableDisksConfirmWrongFolders`|Is `TestBugWrongFoldersConfirmThemselves`.|
|`accidents.TestReplaceableDisksNeedNobody`|Is `TestAScriptReplacesEveryDiskUnderLoad`.|
|The flag's cases of `sim.TestALostDiskNeedsNoPersonUnlessItMayKnowMore` and `TestAnOpenSegmentThatAwaitsItsSealIsRefilled`|Deleted. The first was the skipped wait.|
|Other simulations with the flag|They run the two commands, or `forget-disk` alone where two folders are new at once.|

## Wrong guesses

That the two commands do wherever the flag did. With two new folders of three at once, neither takes a log until it is confirmed, so writes wait for `tern forget-disk`.
