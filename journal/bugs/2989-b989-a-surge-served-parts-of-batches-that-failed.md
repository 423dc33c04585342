# B989: a surge served parts of batches that failed

## How it showed

`tern bench surge --load batches` stored half a million rows for batches that were not answered, a tenth of its work.

## Cause

Each of a client's lines chose its batches at its own pace.

## Fix

They keep step: [1531](../1531-the-parts-of-a-batch-keep-step.md).

## Test

`window.TestServersOfUnevenPaceServeTheSameBatches`, and `window.TestAServerThatStandsStillHoldsUpNoOther`.

## Cost

While two servers both have a backlog, the quicker takes a batch's rows at the pace of the slower.
