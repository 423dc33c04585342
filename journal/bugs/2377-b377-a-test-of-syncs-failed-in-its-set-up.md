# B377: a test of syncs failed by chance in its set-up

## How it showed

`TestTheAnswerToAWriteComesAfterTwoSyncs` failed in a whole run, since its write ended as unknown. It fails now and then at 0.1.0 too.

## Cause

It makes every sync of two nodes late. If those add up to 15 s, the server rightly ends its log.

## Fix

Their syncs take up to 3 s, and the assertion is the same. Repeating the write until it was acknowledged was tried first, and still failed 5 times in 807. Nobody else has read this change yet.

## Test

That test, and its planted bug.

## Cost

None.
