# B373: slow polls hide a part of a pause

## How it showed

A test of the clock asserted that a pause of 1 s counts as 0.4 s. A cell can then expire early. It was listed as K1.

## Cause

A pause of 1 s, after which polls take 0.6 s, gives the same samples as one of 0.4 s, after which the answers do.

## Fix

None yet.

## Test

`clock.TestBugSlowPollsHidePartOfAPause`, which is expected to fail.

## Cost

None.
