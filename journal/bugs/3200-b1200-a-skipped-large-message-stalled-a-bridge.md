# B1200: a Kafka bridge that was moved past a message of over 128 MiB stood still

## How it showed

An independent check of the bridges' fixes found it before any release. The bridge joined its group anew every 5 s, and wrote nothing.

## Cause

The proof of B1101 fetches the record before the offset. An answer that was too large counted as a silent leader, and the failure was not logged.

## Fix

That record counts as lacking. A start that cannot be proven is logged, with the reason.

## Test

`kafka.TestBugAProbeTakesAMessageThatIsTooLargeAsLacking`.

## Cost

None.
