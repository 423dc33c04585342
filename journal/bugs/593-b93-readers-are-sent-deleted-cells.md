# B93: readers were sent deleted cells, and a web site could read the console's rows

## How it showed

A client that speaks the protocol itself found a deleted row in the answer to a scan. And with `--insecure`, a web site that pointed its name at a master's address could read rows through its visitor's browser.

## Cause

A stored block went out whole, with a note of which cells count. And the `Host` of a request was checked only on loopback.

## Fix

Part of a stored block goes out with the rest only if nothing but age can have killed a cell of it: no delete, drop or version limit reaches its rows, and it lies inside the tablet and its slice.
Age was already judged for the whole block. Otherwise the wanted cells are encoded again. To do that always would be simpler, but would make the server encode nearly every cell that a dashboard scans.
Nor may a put with the same timestamp have replaced one: see the third review.

Without TLS, all pages but `/metrics`, `/healthz` and `/pages` answer only under the node's own names, at any address. `--http-names` adds to those.

## Test

`TestBugReadersAreSentDeletedCells`, `TestBugReadersAreSentNoDeadCell` and `pages.TestBugAWebSiteReadsRowsUnderItsOwnName`.

## Cost

Scans take more of a server's time in tables with a version limit, in tablets with a delete in memory, and over the key range of a slice that has deletes. Not measured.
Who visits an insecure console under an alias must now name it.

## Second review

A browser is now refused `/metrics` and `/pages` too under a strange name. It is known by its `User-Agent` or `Accept-Language`, so monitors may still use any name (`pages.TestBugAWebSiteReadsMetricsUnderItsOwnName`, which failed before). No real browser was tried.

That left the overwritten value open (`TestBugReadersAreSentAnOverwrittenValue`).

Reading found no way for `Span.Private` to change an answer: it only chooses between two encodings of the same cells.

## Third review

A memtable now keeps its earliest timestamp. Part of a block is encoded again if its times reach that, or meet those of a second slice over its rows.
`TestBugReadersAreSentAnOverwrittenValue` and the case "overwritten" of `TestBugReadersAreSentNoDeadCell` failed before.
The cost falls on scans without a filter, for the blocks of which they want only a part, where flushes overlap in time. It was not measured. The check of `/metrics` was only read.

## Fourth review

Six more ways to overwrite the value, around splits, merges, flushes and a compaction, sent it to no reader. Those cases were not kept.
