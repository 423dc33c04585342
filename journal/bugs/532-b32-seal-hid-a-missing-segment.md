# B32: a seal that failed created the missing segment

## How it showed

A segment's file was removed on all three running nodes, and the seal rightly reported doubt. After the nodes had restarted, the log was sealed at record 0.

## Cause

A mend created the file before it knew whether it had anything to write. After the restart no node was a witness, and no file was missing.

## Fix

A mend creates the file with its first record. And since [B8](508-b8-log-tail.md), a seal that fails records in etcd what its witnesses have acknowledged, so a
restart ends no doubt, whatever has become of the files.

## Test

`wal.TestBugSealHidesAMissingSegment`, which either change is enough for; `wal.TestAFailedSealCreatesNoFile` and `wal.TestWhatWitnessesHaveSaidOutlastsTheirRestart`, one for each.

## Cost

A mend opens its file twice.

## Second review

Each of the three copies was left, removed or emptied, in all 26 ways, with the nodes running and with them restarted. The seal was tried three times, with restarts between.
It never sealed a log short, and always succeeded if one copy was sound.
