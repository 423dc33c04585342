# B113: clocks that are wrong together at a failover expire cells up to five minutes early

## How it showed

The guarantees bound early expiry by 2 s, or a tenth of the time for which most clocks are wrong, unless they agree for 30 s. If two clocks of three are four minutes ahead for one second
at a failover or a power cut, the watermark moves by four minutes. B106 had added that to the guarantees as if it were a correction. It is a broken promise.

## Cause

A new leader could not measure the time since the last one published. It took a gap of up to five minutes from the first vote in which most machines agree (`judge.weigh`).

## Fix

The clocks must now agree on the length of any outage for 30 s, and on one and the same time throughout. Before, 30 s of agreement on one time proved whatever they said next.

That alone would return expired cells for 30 s after every failover (B38). So the leader records the uptimes of up to eight hosts with the time (`registry.Time.Witnesses`).
One that has not rebooted tells the next leader how much time has passed, and nobody can set it. What it proves counts only as far as the wall clocks have come too.

## Test

`TestBugClocksThatAreWrongForASecondAtAFailoverExpireCells`, `TestBugAgreementOnOneTimeProvesNoOther` and `sim.TestBugAFailoverExpiresNothingEarlyOrLate`.
The case "a failover" of `TestWhatTheClocksCanMove` demanded the bug: a leap on one vote, with no other evidence. It now has a witness, and demands the same times. Four cases were added.

## Cost

After an outage in which every witness rebooted, cells expire late for 30 s. So they do at the first failover from an older master, unless the new leader is on its machine.
`wire.ReadClock` returns the uptime too, and the record of the time has up to 16 more entries. Older nodes ignore both.

## Second review

Two new bugs were found by reading, shown by tests of the judge, and fixed. Both need a second failover before an outage is proven, when the record still has the older witnesses.

- A new leader let their time pass as if no timestamp had ignored it. Cells stamped by slow clocks then expired at once (`TestBugAnOldWitnessExpiresWhatWasStampedBySlowClocks`). With a suspicion, it is now taken as a leap.
- If timestamps had followed the outage and too few clocks answered, it was counted twice (`TestBugAnOldWitnessCountsAnOutageTwice`). It now comes off their lead.

Clones, containers and suspended machines were only reasoned about: a witness proves no more than the median clock says, so it takes a wrong uptime and wrong clocks together to expire a cell early.
The changed case "a failover" demands the same times as before. The old one did demand the bug, and its input is still covered, by the two cases of a short power cut.

## Third review

The change to `catchUp` was read, and no fault found. The tests of B26's fourth review run through it, but none was written against it.
