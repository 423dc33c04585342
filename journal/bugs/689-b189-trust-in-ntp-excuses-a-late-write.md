# B189: trust in NTP excuses a late write that running storage nodes took

## How it showed

[921](../921-a-pause-that-nobody-hears-of.md) has a limit for servers and storage nodes that are paused together. In the simulation only the servers were paused, for a day, with the masters off.
They took a write with a limit of an hour, and all lost power. The cell was gone 40 s later, in 5 runs of 5.

## Cause

The storage nodes had not restarted, so the server rolled no log, and etcd has no sign of the write. The nodes knew that the record came a day after the last leader, but only in memory.

## Fix

None yet. A storage node that no leader has read lately could sync the time of a record's arrival before it answers. That is a new stored format on the path of a write, and is only reasoned.

## Test

`sim.TestBugTrustInNTPExcusesAWriteThatRunningStorageNodesTook` is an expected failure.

## Cost

The option is off by default.

## Since then

[993](../993-only-vouched-timestamps-expire.md) ended it. The test is now `sim.TestTrustInNTPKeepsAWriteThatLeftNoTrace`.
