# B1134: a restarted bridge read nothing from a broker without the call for epochs

## How it showed

An independent check of the code against its dependencies took `OffsetForLeaderEpoch` out of a real Kafka's list of calls. A restarted bridge ran, looked well, and wrote nothing.

## Cause

The bridge gave franz-go the stored epoch. That client drops a committed epoch for such a broker, but insists on checking one that its caller sets.

## Fix

The client gets no epoch. The bridge proves its start itself ([1720](../1720-a-kafka-offset-names-its-log.md)), and uses the call only if the checksum does not settle it and the broker lists it.

## Test

`ingest.TestBugABridgeResumesAtABrokerWithoutTheCallForEpochs`.

## Cost

If such a broker loses messages that were read, the bridge exits, since nothing says where the logs part.
