# B324: an expected failure excused any failure

## How it showed

A reading of the project's record found that `testkit.KnownBug` passed on a panic, a hang, a failed set-up or a new loss.
With it mended, `TestBugACancelledWriteWaitsLongOverAVerySlowLink` turned out to fail in its set-up: it cancelled the write before that was sent. `TestBugALateRequestIsRefusedOverALinkThatHasJustSlowed` ended in a deadlock of its own.

## Cause

It ran the whole test in another process, and ignored the outcome.

## Fix

It now stands in for `t.Errorf` at the one assertion that the bug breaks. The second process is gone. The first of those tests slows its whole link, and cancels just after the write has been sent, and the second ends its attempt.

## Test

`TestAKnownBugRunsAndFailsOnlyOnRequest` requires a loss or a panic beside a known stall to fail.

## Cost

A bug whose symptom is a panic needs a test with a process of its own.
