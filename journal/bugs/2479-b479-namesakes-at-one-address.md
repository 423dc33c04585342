# B479: Namesakes at one address dropped retained messages

## How it showed

An independent test of the bridges' fixes gave two brokers one address, as `localhost` is on two machines, and added filters. The second bridge dropped 20 of 20 retained readings.

## Cause

The two share an epoch, and a message that seemed to be a repeat was dropped unseen.

## Fix

Since B478 no retained message is dropped. It is written, found in the table, or kept as a letter.

## Test

`ingest.TestBugNamesakesAtOneAddressDropNoRetainedMessage`.

## Cost

They still share an epoch, so some of those messages become letters.
