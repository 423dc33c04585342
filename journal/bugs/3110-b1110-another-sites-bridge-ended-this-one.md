# B1110: an MQTT bridge with a backlog exited when another site's bridge started

## How it showed

An independent test of the clients ran two sites whose brokers had one address. The one with a backlog exited after 10 s. The error advised `--standby`, with which the other site never subscribed.

## Cause

A bridge that finds another holder pings its broker, and its round waits for that. The answer lay behind messages that the full bridge could not read until the round ended.

## Fix

The reader then keeps up to 128 MiB of packets undecoded, until it finds the answer. If there are more, the bridge drops the connection and connects again, and does not exit. The error names the other broker first, and advises `--standby` only for the very same one.
To tell brokers apart by their host would break a standby behind a local proxy. A standby that is given another broker's address still never subscribes: it cannot ask for the session without taking it.

## Test

`mqtt.TestBugAFullBridgeHearsTheAnswerToItsPing`.

## Cost

Up to twice that memory, for as long as it takes to write those messages.
