# B902: a paced write that ran out of time could lose its RetryAfter

## How it showed

By reading the manual of the last release, before any later one. It tells a program to send a refusal again if `RetryAfter` is positive. A paced write now goes on trying by itself.
If its deadline came while it waited to be sent, or it had none and gave up after a minute, `RetryAfter` was zero, and such a program would take pushback for a failure.

## Cause

Only a deadline that came during the pause after a refusal kept the advice.

## Fix

Whatever refusal a call gives up with has the advice of its last attempt that met overload.

## Test

`client.TestBugAPacedWriteThatRunsOutOfTimeHasNoRetryAfter`, which fails without the fix. On real processes only the refusals at a depth of 17 were seen, and all 3,361 had the advice.

## Cost

None.
