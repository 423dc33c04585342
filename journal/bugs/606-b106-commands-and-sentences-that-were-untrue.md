# B106: commands and sentences in the documents that were not true

## How it showed

- `forget-store --json` printed nothing, and not `{"ok":true}`.
- `tern drain` advised `tern check --wait`, which fails without a time.
- The `sed` for replacing a master also rewrote 10.0.0.11 when it was given 10.0.0.1.
- `alter` changes the protection first, and not last.
- To restore a backup does not help with a lost object that the backup shares.
- A damaged manifest made `copy-out` advise another copy, and not to delete the manifest.
- The guarantees left out that the watermark can move by five minutes at once after a failover, as the page on time says.

## Cause

A test checked that the commands and flags which are shown exist, and nothing ran these.

## Fix

The first three and the message of `copy-out` (with B29) now work as they are shown. The other sentences are corrected, but for the last, which is B113.

## Test

`TestBugForgetStorePrintsNothing`, `TestBugMessagesAdviseFlagsWithoutTheirValues` and `TestBugReplacingAMasterRewritesOtherAddresses`. The corrected sentences have no test.

## Cost

None.

## Second review

The new sentence in the guarantees weakened a promise, and was no correction. It now says that the promise is broken: see B113.

## Second review

Its three tests were run again, and pass. The corrected sentences were not checked.

Later, 32 commands were run with `--json` on a real cluster. The 31 that succeeded printed JSON. `alter` refused to drop a family in the call that protects its table, as the corrected sentence implies. The other sentences are still unchecked.
