# B440: `recover-master` panicked on the folder of a removed master

## How it showed

An independent test of the operator's tools removed a running master, lost the others, and recovered from its folder.

## Cause

Its log has its own removal, and the recovery removes all others. Raft panics with no voter.

## Fix

Such data is refused with the reason. With `--accept-loss` it is kept aside, and the master takes the storage nodes' copy. To cut the log would not do, since the database may have applied the removal.

## Test

`accidents.TestBugTheFolderOfARemovedMasterRecovers`.

## Cost

None.
