# B47: A file with a different bad block in each copy was never mended

## How it showed
Each of a file's three copies had four bad bytes, in a different block. Every row could be read, but `tern check` never passed, and printed the line for which the documents prescribed dropping the rows.

## Cause
A storage node mended a sorted file only from one whole copy. Only log segments were pieced together.

## Fix
If no source is whole, the node reads all copies side by side, its own too, and takes each byte that two agree on. Where none agree, as when only two copies are left, it tries both, and
the trailer's checksum decides. The result is checked against the trailer again before it replaces anything.

Having the tablets rewrite the file would not have mended a backup's. It is still the cure if two copies are left and differ in over four places, so [storage.md](../../docs/operating/storage.md) now says to try `tern compact` before dropping anything.

## Test
`TestBugScriptReadableFileIsGivenUp`, on real processes, and `TestASortedFileIsPiecedTogether`.

## Cost
A file that cannot be mended is read up to 16 times in each attempt, at the repair rate.

## Second review

6,000 random sets of copies were cut short, lengthened, zeroed, unreadable in a sector, or different at each read. 1,222 were mended, and none gave a wrong byte.

But a copy with one unreadable sector was left out for the whole MiB around it. So the file was not mended if the other copy had a bad block in that MiB. Now such a read is halved
until the sector is found, at most 128 times for each MiB ("one of each" and "and a bad block" in `TestASortedFileIsPiecedTogether`). What those reads cost was not measured.
