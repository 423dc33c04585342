# B502: two alerts ignored relayed writes and reductions

## How it showed

A review of the alerts found it by reading. From ten servers on, nearly all of a fleet's writes are relayed.

## Cause

`TernWritesSlow`, `TernRequestsFailing` and the dashboard named only the methods `write` and `read`. And an owner put a delivery's failure into its receipt, so the call never counted as failed.

## Fix

They name `relay.deliver` and `reduce` too. A delivery whose outcome is unknown fails as a call.

## Test

The case "trouble with relayed writes or reductions alone" in `deploy/alerts_test.yml`.

## Cost

A relay passes nothing to an owner whose delivery has failed until that has answered again, as after a timeout.
