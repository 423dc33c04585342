# B1268: a refused reading made the next MQTT bridge repeat its key

## How it showed

An independent test of B1199's fix. A device sent a reading beyond `--max-future`, and then a good one. The bridge wrote and recorded the second, and exited amid the round. Its successor undid the deletes and corrections of all 20 such rows.

## Cause

The record left refused messages out. Since B1199 a successor takes an unrecorded message for a new write, and so writes the later ones of its key again.

## Fix

For MQTT the record also has the refused messages that come before a recorded one of their key. The successor sets them aside, as it would have anyway. Kafka's record does not, since its successor passes over what is recorded.

## Test

`bridge.TestBugARefusedMessageIsRecordedWithTheLaterOnesOfItsKey`, and the script that showed it.

## Cost

Such a letter gives an old message as its reason, and not the refusal.
