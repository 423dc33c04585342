# B1110: an MQTT bridge with a backlog exited when another site's bridge started

## How it showed

An independent test of the clients ran two sites whose brokers had one address. The one with a backlog exited after 10 s. The error advised `--standby`, with which the other site never subscribed.

## Cause

A bridge that finds another holder pings its broker, and its round waits for that. The answer lay behind messages that the full bridge could not read until the round ended.

## Fix

The reader then keeps up to 128 MiB of packets undecoded, until it finds the answer. If there are more, the bridge drops the connection and connects again, and does not exit. The error names the other broker first, and advises `--standby` only for the very same one.
To tell brokers apart by their host would break a standby behind a local proxy.

## Test

`mqtt.TestBugAFullBridgeHearsTheAnswerToItsPing`.

## Cost

Up to twice that memory, for as long as it takes to write those messages.

## The standby at another broker

That fix left a standby waiting for ever if another site's bridge had the same `--broker`. It now leaves [a mark at its broker](../1775-a-standby-marks-its-broker.md), and waits only for a holder that finds it.
`ingest.TestBugAStandbyWaitsOnlyForABridgeAtItsOwnBroker` shows that, with two real brokers behind one address. It also kills one site's holder while the other site's goes on signing, which used to keep the standby from ever taking over.

**What is left:** a broker that refuses, ignores or forgets a further client ID takes no mark. Its standby warns, and goes by the address as before.
`TestAStandbyLosesNothingAtABrokerThatIgnoresClientIDs` shows that the marks do no harm there.
