# B584: a kill in a first subscription makes letters of retained readings

## How it showed

An independent test of the gateways' fixes killed a bridge in its first subscription. Of 100,000 retained readings, 83,616 became letters that a plain replay refuses.

## Cause

Since B478, a retained message that follows the answer to an old subscription is only compared, as the broker may have lost that and be sending all again.
But the broker sends 8,192 messages at once, so the rest of a queue from the first connection follows that answer too.

## Fix

A retained message that is marked as resent shows that the broker has kept its subscription. The other retained messages of that subscription, on that connection, are written. Those of any other are still only compared.

## Test

`ingest.TestBugAFirstSubscriptionThatIsCutOffStillWritesItsRetainedReadings` and `mqtt.TestOnlyAResentMessagesSubscriptionHasLeftovers`.

## Cost

They still become letters if the broker resends none of them, as when the bridge had not reached them behind a backlog, or if a standby has begun since (B610). A killed broker's old queue of retained messages is guarded by the trail alone, like any other (B427).
