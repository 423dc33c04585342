# B1107: the lag was zero after a restore, before anything was written again

## How it showed

An independent test of the manual repeated an erasure once the lag was zero, as the runbook says. 20,000 messages were still to come, and 2,000 erased rows came back.

## Cause

The lag went by Kafka's offsets, which stay ahead until a bridge has taken the partition. The lag in seconds was zero whenever nothing was held, even with no broker.

## Fix

A bridge goes by its own offsets, and by Kafka's only if they name its table. Both metrics are NaN until it knows where the group begins, and while the broker does not answer. An MQTT bridge knows once its subscription is answered.

## Test

`kafka.TestBugTheLagGoesOnlyByOffsetsOfTheBridgesTable` and `bridge.TestBugALagIsNotZeroBeforeItIsKnown`.

## Cost

While the lag is unknown, a bridge asks Kafka twice a second.
