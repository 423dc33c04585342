# B37: applied writes were called refused

## How it showed

One write of a bulk writer was refused and another applied, and `Close` gave an `ErrRefused`, which means that nothing was changed. The page on the Bigtable API said that `RESOURCE_EXHAUSTED` means "never read", though a client's own gRPC gives that code for an answer that is too large.

## Cause

`Flush` wrapped the error of one failed write. The page overlooked a code that the gateway does not send.

## Fix

The error of `Flush` and `Close` is `ErrRefused` only if every write that the writer took was refused, as with `BatchError`. The page tells the two cases apart; no server can change what a client's gRPC says.

## Test

`TestBugBulkCloseSaysRefusedOfAppliedWrites`.

## Cost

None.

## Second review

The change was read, also for mixed refused and unknown outcomes, and its test was run under the race detector. Nothing was found.

The change was read, also for a `Flush` beside other writes. Nothing was found, and no new case was run.

Later, 60 cases ran in the simulation: an answer to a bulk writer was lost, alone or with a kill, a cut, a drop of other rows or the drop of a family, with and without `AtLeastOnce` and a write that is refused.
No applied write was called refused, by `OnFailure` or by `Close`, and no missing one went unreported.
