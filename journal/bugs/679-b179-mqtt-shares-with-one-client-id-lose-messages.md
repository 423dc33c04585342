# B179: MQTT shares with one client ID lose messages

## How it showed

By reading, and then against mosquitto. Two bridges had the same flags, among them `--client-id`, but for `--share 1/2` and `--share 2/2`. Of 40 confirmed messages, 14 reached the table.

## Cause

A bridge acknowledges the messages of other shares without writing them. The default name of a session has the share in it, but a given name did not.

## Fix

The share is added to a given name. Shares go by the row key, so bridges whose mappings differ can still each leave a message to the other. The manual says how to change a mapping.
Sharing by topic would end that, but could not spread a single topic, nor keep one row's messages from two topics in order.

## Test

`ingest.TestMQTTSharesWithOneClientIDLoseNothing`.

## Cost

The other shares' messages, in silence. No release had it.
