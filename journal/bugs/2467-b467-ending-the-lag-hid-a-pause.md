# B467: ending the lag hid a later pause

## How it showed

An independent test of expiry found it by reading the fix of B373. A test of the judge repeated it: a link is slow, a person runs `confirm-time --expire`, and a server is paused for 0.4 s just as the link mends. Its cell expired early. No real machine was paused.

## Cause

The step for a slow link reaches a minute ahead. `Cutoff` ignores the steps before an `expire`, but `History.Covers` counted them, so no new one was made.

## Fix

A step from before an `expire` covers no lapse that ends after it. The leader also counts on no published step while an `expire` is on its way.
To ignore the earlier steps altogether would have servers report their old pauses again, and bring the lag back.

## Test

`clustertime.TestBugEndingTheLagHidesALaterPause`, which failed without the fix, and `TestAPauseIsNotRecordedAgainOnceTheLagIsEnded`.

## Cost

One more step, if the lag is ended while a link is slow.
