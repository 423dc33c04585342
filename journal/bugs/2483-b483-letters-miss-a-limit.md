# B483: Letters missed an age limit that had been shorter

## How it showed

An independent test of the bridges' fixes changed an age limit from 60 s to 50 s, and then to 30 days. The letters kept 60 s.

## Cause

They followed only if the two limits had been equal.

## Fix

They follow if theirs was no shorter.

## Test

`ingest.TestBugLettersFollowAnAgeLimitThatWasShorterThanTheirs`.

## Cost

None.
