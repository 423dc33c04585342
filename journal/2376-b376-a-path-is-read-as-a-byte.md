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
While an export is spelt as 0.1.0's and needs no flag, no rule can help: `k,f,a,1,bin\x86` is the whole export of one table, and a path to another writer.
Not tried: refusing such a field unless another in the file is plainly binary. It needs a pass ahead of the writes, which a pipe does not allow, and would still refuse small exports.
`transfer.TestBugAPathInAnExportsLayoutIsImportedAsAByte` is expected to fail.
