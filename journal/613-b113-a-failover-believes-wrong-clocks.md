# B113: clocks that are wrong together at a failover expire cells up to five minutes early

## How it showed

The guarantees bound early expiry by 2 s, or a tenth of the time for which most clocks are wrong, unless they agree for 30 s. If two clocks of three are four minutes ahead for one second
at a failover or a power cut, the watermark moves by four minutes. B106 had added that to the guarantees as if it were a correction. It is a broken promise.

## Cause

A new leader cannot measure the time since the last one published. It takes a gap of up to five minutes from the first vote in which most machines agree (`judge.weigh`).

## Fix

None has been tried. To wait for 30 s of agreement would keep this promise. But after every failover cells would then be returned for that long after they had expired, which is B38,
and `TestWhatTheClocksCanMove` requires the opposite. To avoid it, have machines set their clocks before Tern starts.

## Test

`TestBugClocksThatAreWrongForASecondAtAFailoverExpireCells`, which is expected to fail.

## Cost

None.
