# B159: a folder that was copied in two passes passed for an old one

## How it showed

The storage folders were copied with `rsync -a` while the cluster served, and again after it had stopped. The copies lacked nothing, but all three nodes called them old, and nothing was read or written until `tern forget-disk`.

## Cause

The count is a file's name, so without `--delete` each folder had two. A folder with two was taken for an old copy laid over a newer one, which has the same names.

## Fix

The count is also the content of the file `last-count`. Whichever copy is written last replaces that, as it replaces the logs. If it has the higher count, the lower is removed.
The order of the two names' times of birth would have needed no new file, but a further copy loses it. The file is not synced: if it is behind, the folder passes for old, as before.

## Test

`accidents.TestFoldersThatAreCopiedInTwoPassesNeedNobody`, `store.TestOfTwoCountsTheHigherHoldsOnlyIfItsCopyCameLast`. The opposite order is `accidents.TestOldCopyWrittenOverAStore`.

## Cost

One more small write each time the count rises, about once a second. A folder that an earlier version wrote last has no such file, so copy that one with `--delete`.
