# B317: a repeated `tern init` restored the first attempt's point

## How it showed

An independent test of the operator's tools let `init --from` give up, confirmed another write at the old site, and ran it again. It succeeded without that write, and ignored new instance names too.

## Cause

A founding with the same cluster ID counted as a repetition, whatever else it asked for.

## Fix

One that differs replaces a founding that is only proposed, and fails if that has been confirmed. One without `--from` never replaces a restore.

## Test

`registry.TestBugARepeatedFoundingGetsItsOwnPointOrFails`.

## Cost

None.
