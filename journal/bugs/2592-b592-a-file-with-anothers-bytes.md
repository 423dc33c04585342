# B592: a sorted file with another's bytes is read

## How it showed

The search for other cases of [B589](2589-b589-a-point-with-anothers-bytes.md). In a simulation, a file in an off-site copy was overwritten with an older one, and the restored table had the older value.
It takes a section with the same offset and length in both. Otherwise a checksum fails. By reading, the bucket for cold files has it too.

## Cause

No checksum of a section depends on its file, so that it can be copied anywhere. Only the trailer names the file, and a read of a section does not see that.

## Fix

**It is open, and none was built.** A row does not have its file's size. So to see the trailer takes a listing and a read before the first read of each file, and a record of the files that have passed.
The better fix is a checksum of the section in its slice. That changes the catalog's format and the memory of every tablet, and does nothing for stored files.

## Test

`sim.TestBugAFileWithAnOlderOnesBytesIsRead` is the expected failure.

## Cost

None.
