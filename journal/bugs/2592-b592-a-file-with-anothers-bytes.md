# B592: a sorted file with another's bytes is read

## How it showed

The search for other cases of [B589](2589-b589-a-point-with-anothers-bytes.md). In a simulation, a file in an off-site copy was overwritten with an older one, and the restored table had the older value.
It takes a section with the same offset and length in both. Otherwise a checksum fails. By reading, the bucket for cold files has it too.

## Cause

No checksum of a section depends on its file, so that it can be copied anywhere. Only the trailer names the file, and a read of a section does not see that.

## Fix

Each section has a random salt in its slice, which is XORed into the stored checksum of every piece: see [1180](../1180-a-salt-a-file-for-each-table-and-no-marks.md).

## Test

`sim.TestBugAFileWithAnOlderOnesBytesIsRead`, and `sstable.TestAnotherSectionOfTheSameLayoutIsDamage`, which also overwrites a file whose footer is cached.

## Cost

Six bytes for each slice of a catalog row. Two sections from before cluster version 7 can still be confused, until `tern compact` has rewritten them.
