# B290: over a narrow link, a copy or a restore never ended

## How it showed

An independent test of backups shared 1 MB/s between some servers. The link stayed full, and no file arrived.

## Cause

Each request had a deadline that needed 256 KiB/s for itself, and a slow read was sent three times.

## Fix

A request ends only when its bytes have stood still, and the deadlines by size are gone. A read that is arriving is not repeated, and an upload of log outlives its round. The kernel holds at most 128 KiB unsent, so that an upload shows its progress.

## Test

`s3.TestBugASlowUploadIsNotCutOff`, `s3.TestBugAReadThatIsArrivingIsNeitherCutOffNorRepeated`.

## Cost

A large request on a dead connection to a store that answers others now fails after a minute, and not after 9 to 37 s.
