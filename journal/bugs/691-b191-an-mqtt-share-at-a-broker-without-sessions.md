# B191: an MQTT share skips messages at a broker that lacks the group's sessions

## How it showed

By reading [B185](685-b185-mqtt-shares-that-disagree-lose-messages.md), and then against mosquitto.

## Cause

The plan's row was taken as proof that the broker has every session. The broker may have lost them, or a person may have removed them and used the name again. Or it is another broker at the same address, as when each site has one on `localhost`.
The first share then acknowledged messages that no other session held.

## Fix

A share that finds its own session missing writes every message until it is restarted, and logs that.

Not chosen: to make the sessions again, which throws out the shares that run; and to refuse, which leaves the messages with no session at all.

## Test

`ingest.TestAnMQTTShareSkipsNothingAtABrokerThatLackedItsSession`.

## Cost

Rows are written more than once meanwhile. The bridge forgets this at a restart, so the manual says to start the other shares first, and to give each broker's bridges their own `--client-id`.
