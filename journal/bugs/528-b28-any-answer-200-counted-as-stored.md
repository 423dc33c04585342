# B28: A flush to the bucket took any answer with status 200 for a stored object

## How it showed
For a moment a proxy in front of the store answered everything with 200 and a maintenance page. A flush was committed, the log was trimmed, and the rows were gone.

## Cause
Nothing but the status of the answer to an upload was looked at.

## Fix
An upload is finished only when its last 64 bytes have been read back from where it should end. They cover the file's trailer, which has its name and checksum. An ETag would not be enough, since web servers give
their own pages one. A failure of this read counts as a failure to write. The probe, which says whether the store is back, must at least get an ETag.

## Test
`TestBugAnyAnswer200CountsAsStored`, and `TestAnUploadThatWasNotStoredFails`, whose page has an ETag.

## Cost
One more request, and its round trip, for each file that goes to the bucket: not measured. A store that cannot be read takes no files either.

## Second review

`tern backup copy-out` to a bucket had the same bug: it confirmed a piece that a proxy had swallowed. Each of its files is now read back too, and sent again if that fails
(`place.TestBugACopyTakesAnyAnswer200ForStored`). That is one more request for each file (not measured).

A further reviewer found that this does not cover a copy that is being mended: the damaged file that is there may have the same size and end. A part that had an index
is now verified again after it has been copied (`archive.TestBugAMendThatWasNotStoredSucceeds`). That reads the part once more.

That left a damaged piece whose index was missing too. Each piece is now looked up before it is sent, and one that was there is read back whole (`archive.TestBugARottenPieceWithoutAnIndexIsKept`,
which failed without that). It costs one more request for each piece (not measured).

A further reviewer read that change and ran its test, and found no fault.
