# B1287: a file from before cluster version 7 was read with another's bytes

## How it showed

It was the rest of [B592](2592-b592-a-file-with-anothers-bytes.md). On real processes, 5206ee07 wrote two tables of one row to a bucket, and one file was overwritten with the other. After an upgrade to 0.2.0, `tern get` gave the other table's row.

## Cause

Those sections have no salt, and a read does not see the trailer that names the file.

## Fix

A server that reads the footer of such a section from a bucket also reads the file's last 36 bytes, and calls it damaged if they name another. A range from the end needs no listing, which was [1180](../1180-a-salt-a-file-for-each-table-and-no-marks.md)'s objection.

To rewrite all such files unasked would cost a pass over the whole bucket, and backups and off-site points would keep the old ones.

## Test

`accidents.TestBugAnEarlierVersionsFileWithAnothersBytesIsRead`. The test of all that a store must do now has ranges from the end. It was run on versitygw, and not on SeaweedFS or Amazon's S3.

## Cost

One more request before the first read of each such section. **What is left:** an overwrite while the server has the footer in its cache still goes unseen, until `tern compact` has rewritten the file.
