# B1199: after a partial round, an MQTT message that came twice overwrote its correction

## How it showed

An independent check of the bridges' fixes found it before any release. A reading was published twice and then corrected. After an exit at the size limit, 18,629 of 200,000 rows had the draft.

## Cause

The successor kept the record of B1196 as a set. So the second copy was written as new, while the correction was only compared.

## Fix

The record's messages are counted. And once a message of a key is written anew, so are all its later ones, which also makes a stale record harmless to the order.

## Test

`bridge.TestBugARecordedRoundKeepsTheOrderOfAMessageThatComesTwice`.

## Cost

None.
