# B294: a frozen server kept a file at one copy

## How it showed

An independent test of storage froze a server while a third copy was on its way, and then wiped one of the two whole ones. Neither was rebuilt until the server was killed.

## Cause

No seal called that node, so the upload stayed open. It kept a repair of that copy out, and once the writer was forgotten it counted as arriving, which put off the repair of the others.

## Fix

A node hangs up on an upload once the registry has its writer as dead, or has forgotten it. The other copies no longer wait: see [B199](2199-b199-a-refill-skipped-a-file.md).

## Test

`store.TestBugTheUploadOfAForgottenWriterNeverEnds`.

## Cost

A goroutine for each upload.
