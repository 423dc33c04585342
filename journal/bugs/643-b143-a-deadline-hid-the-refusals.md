# B143: a write that ran out of time did not say that it had been refused

## How it showed

Under the race detector, `e2e.TestWritersArePushedBackWhileTheBucketIsAway/mute` once wrote for four minutes, and no error said that the server was full.
Repeated with its errors printed, most writes ended with only "no answer", often several in a row. The failed run did not print its errors, so it is inferred that all of them did so there.

## Cause

A full server keeps each attempt waiting for 400 ms before it refuses it, and the client soon tries again. So a deadline mostly comes during an attempt. The error was then that attempt's alone, and the refusals before it were forgotten.

## Fix

That error also quotes the latest refusal by a busy server. The outcome is still unknown. The test of the bucket is unchanged.

## Test

`client.TestBugAWriteThatRunsOutDuringAnAttemptHidesItsRefusals`.

## Cost

A longer message.
