# B193: a silent relay with a silent deputy stalled wide writes

## How it showed

It is what the [first fix](693-b193-a-silent-relay-in-a-large-cluster.md) left.

## Cause

Only the deputy was asked whether the relay is silent.

## Fix

If a deputy has not answered in 130 ms, the next of the group's four candidates is asked too. The first that finds the relay silent takes over.

## Test

`sim.TestBugASilentRelayAndDeputyStallALargeClustersWrites` is no longer an expected failure.

## Cost

While a relay and its deputy are both late, each client calls up to two more servers. With three candidates silent, a write takes just over a second, by the sum of the waits.
