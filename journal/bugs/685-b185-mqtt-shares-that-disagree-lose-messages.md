# B185: MQTT shares that disagree, or have never run, lose messages

## How it showed

[B180](680-b180-mqtt-shares-with-different-mappings-lose-messages.md) left it to the manual that shares have one number and the same filters.
And what was published between the first starts of two shares was lost, if it fell to the second.

## Cause

A bridge acknowledged the messages of other shares, with no evidence that any other session held them.

## Fix

The first bridge of a group makes the sessions of all its shares, and then records its number and filters in the table `TABLE-shares`. No bridge takes a message before that record exists.
One whose flags differ from it is refused. Each writes to the row every 5 s, and reports the shares that do not, in its log and in `tern_ingest_absent_shares`.

A group is a broker's address with a `--client-id`, or with the filters if there is none. Bridges with default names and different filters may serve two fleets, so they cannot be refused.
Each is then a group of its own, whose other shares' messages wait at the broker and raise the alert. Mappings need not agree, since a share goes by the topic.

Not chosen: a record in the dead letters, where it would pass for one; a retained message, which needs the right to publish;
and writing everything until the other shares appear, which needs a mark in the broker's queue to say from where that may stop.

## Test

`ingest.TestTheMessagesOfAnMQTTShareThatHasNeverRunWaitForIt` and `ingest.TestAnMQTTShareWithAnotherPlanIsRefused`, against mosquitto.

## Cost

A bridge with a share needs to read and write one more table, and the broker must let it connect under the other shares' client IDs once.
