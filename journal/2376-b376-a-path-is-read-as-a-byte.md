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

`transfer.TestBugAPathIsNotImportedAsAByte` and `transfer.TestBugAnExportSpellsNoBytesAsAPath`. Two tests that asserted the guess now assert the flags.

## Cost

Earlier exports, dumps and `scan --json` of binary data can need `--escaped`, which their bad lines name. A doubtful field is four times as long in an export, and cannot be read by eye.
