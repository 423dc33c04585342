# B229: A resumed import succeeded with rows missing

## How it showed

An independent test of the known suspects killed an import, dropped all rows and resumed it. It reported 3,000,000 cells, and the table lacked 64,068.

## Cause

The progress file had the table's ID, and nothing that a drop changes.

## Fix

The progress file has a `DropMark` from before the first write: the highest ticket of a drop in the table's catalog rows, and the version at which its newest family was made. Both were already stored. Two alterations count as a drop too, since they may have tightened a rule and loosened it again.
If the mark has changed, the import writes every line again with the same timestamps, which changes no cell that is still there. A stream that is stamped as it is read cannot do that, and is refused.

To refuse every such import was simpler. But dropping old rows is the cure for full disks, and a fresh start would give cells without timestamps a second version.

## Test

`transfer.TestBugAnImportResumesAfterADropOnlyIfForced`, since [B339](2339-b339-resume-undid-corrections.md) replaced the writing again by a refusal.

## Cost

An import with a progress file asks the leading master once, by the new call `last-drop`. A drop of unrelated rows also makes it write again. Deletes of single rows do not change the mark.
