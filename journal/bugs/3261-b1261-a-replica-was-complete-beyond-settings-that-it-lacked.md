# B1261: a replica was complete beyond settings that it lacked

## How it showed

An independent test of the second site lost the source while the follower caught up. The promotion's time was 38 s after `table alter --protected --max-future 1h`, and the table had neither.

## Cause

A milestone let the follower count the source's version as known, and so call itself whole. The settings came only once its goal was reached.

## Fix

They come with the version. They may so be early, which harms nothing: neither holds back a follower.

## Test

`sim.TestBugAReplicaThatIsCompleteBeyondAChangeOfSettingsHasThem`. Its first form looked at the promotion's time, and passed without the fix, since [B1251](3251-b1251-a-promotion-printed-a-time-after-writes-that-it-lacked.md) had made that move later. It now looks at the stamp that tokens go by.

## Cost

None.
