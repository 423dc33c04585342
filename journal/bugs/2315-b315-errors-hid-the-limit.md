# B315: errors hid the limit that caused them

## How it showed

An independent test of limits and rights found it. Reads, counts and updates of a token in debt timed out with "no answer". An HTTP write blamed its tablet or its caller.

## Cause

Time mostly runs out during an attempt, whose own error replaced the refusals before it.

## Fix

Every series of attempts remembers its last busy refusal, and adds that to the error that it gives up with.

## Test

`TestACallThatRunsOutOfTimeNamesItsTokensLimit`.

## Cost

None. A change whose last attempt was under way still has an unknown outcome.
