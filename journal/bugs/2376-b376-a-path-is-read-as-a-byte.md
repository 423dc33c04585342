# B376: an import reads the end of a path as a byte

## How it showed

A test of imports asserted that `bin\x86` is stored as four bytes, unless the import has `--literal`. It was listed as K90.

## Cause

An export spells that byte in the very same way.

## Fix

The two files were the same, so the export had to change. It escapes every byte of a field that an import would doubt, which any reader of `\xNN` decodes as before.
An import no longer believes a lone escape after a name because its line looks like an export's. It also doubts `logs\x01`, `sdk\x86\x64` and PostgreSQL's hex in every layout.
A mark in the header would break other readers. To ask for a flag at every escape would break the manual's own `truck-7\x00`.

## Test

`transfer.TestBugAPathIsNotImportedAsAByte`, and `transfer.TestAFlagSettlesWhetherAFieldIsAPathOrBytes` in place of a test that asserted the guess.

`TestAFlagSettlesWhetherAFieldIsAPathOrBytes` replaced `TestAPathThatIsAlsoTheUsualSpellingOfAByteIsTheByteUnlessLiteral`, which asserted the bug.

## Cost

Earlier exports, dumps and `scan --json` of binary data can need `--escaped`, which their bad lines name. A doubtful field is four times as long in an export, and cannot be read by eye.

## Open again

That cost was worse than the bug, so the export's part was undone: see [B488](2488-b488-exports-escaped-letters.md). Other layouts still refuse these paths.

## Closed in part

An export now vouches for just the lines that may have a path, in a way that no reader of the format notices: quotes round the timestamp, or a space in the JSON. Parquet has always had the name of its schema.
Without that, such a field is a bad line. So some text exports of 0.1.0 need `--escaped`. Fields with `\x00`, `\x5c` or a line break, or that begin with an escape, do not.
`c++\x86\x64` and `c#\x86` are doubted too. `transfer.TestBugAPathInAnExportsLayoutIsImportedAsAByte` and `TestAnExportVouchesForAllThatMayBeAPath` show both sides. A case in `ambiguity_test.go` asserted the guess, and now has the quotes.

That doubted nearly all Latin-1 text, so [B577](2577-b577-earlier-exports-were-refused.md) narrowed it to likely paths. `transfer.TestBugAPathThatIsSpeltLikeLatin1IsImportedAsBytes` shows the rest, and is expected to fail.

## Closed

Each narrowing of the guess left a file that it misread, because a path and an export have the same bytes. So the guess is gone: a field with `\x` needs `--escaped` or `--literal`, as in the HTTP API.
Ten patterns and the export's vouching are deleted. That also ends the unlisted guess at "plainly binary" fields, by which `logs\x00` and `data\xff` were stored as bytes in any layout.

Parquet needs no flag where the file itself says: in a binary column, and if its schema is an export's. The prototype of this fix refused binary columns too, since the reader spells their bytes with escapes.

The cost is that most exports of binary data now need `--escaped`. `tern export` says so when it has written an escape.

`transfer.TestBugNoEscapeIsGuessed` and `TestABinaryColumnOfParquetNeedsNoFlag` test it. [The list of tests that went](../1141-tests-of-imports-that-were-replaced.md) has the rest.
