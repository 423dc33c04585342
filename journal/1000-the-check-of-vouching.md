# The check of vouching

A second reader tried to break [993](993-only-vouched-timestamps-expire.md), mostly by reading.

## Found and fixed

- **It changed what a record means, within cluster version 4.** A server of 0b853633 does not hold expiry through a long `pause` step, and tells of a long pause only by a slip, which the new leader ignored.
  It also lacks the margin, so a cell would return when its tablet moved. The rules now begin at `VouchedFrom`, in version 5. Merely starting the margin later would have left the early expiry.
  Tests: `clock.TestARecordOfVersion4KeepsItsCutoffsAndItsUpgradeRevivesNoCell`, `clustertime.TestALongPauseIsASilenceInVersion4`, `accidents.TestVersion4RollsToThisProgramWhileCellsExpire`.
- **A read waited with no leader** (`TestExpiryUnderRandomPauses`, seed 718834428218). A paused server's records are always late for one that has the true count, but need not be late enough to end its stand-by.
  It now publishes after such a record: `sim.TestNoReadWaitsForAPausedServerThatPublishesTheTime`.
- **The oracle refused a documented delay** (`TestExpiryUnderRandomClocks`, seed 342663813618). The clocks were 10.8 s slow, so a client's timestamp from 4 s before a failover fell within it. The oracle now allows for that.
- **Trust in NTP counted an earlier pause with an outage** (`TestExpiryUnderRandomPauses`, seed 998919970605). The leader and the servers were paused for 0.85 s, and all rebooted 26 s later, before the time had followed the clocks.
  A cell could go up to 1.75 s early. An outage is now trusted only if the clocks were within 0.25 s of the time before it: `clustertime.TestTrustInNTPDoesNotTakeAnEarlierPauseForPartOfAnOutage`.

## The changed tests

The backdated tests of [994](994-record-of-the-tests-of-vouching.md) keep their bounds, and none is looser about a loss or a cell that returns. They and the oracle are looser about lateness: a cell that is stamped with no leader stays until there is one.

## The limit

The two executions of 993 cannot be told apart. But early expiry is a choice there: the round trip bounds the error, so a system could be late by it instead. That breaks P35 on a slow network, and here each slow poll would add a step.

## Held, by reading

- A server whose uptime drifts ahead still vouches, since each prompt poll sets it back.
- A dead or partitioned server holds only timestamps after its last word, until its fence. An idle one answers polls, and no call was added.

## Left

Steps are never dropped, and the death of a busy machine can add one. Nobody has measured a record with thousands. B176 is as it was.

`accidents.TestTheNextVersionRollsIn` failed once on a crowded machine: the thawed server logged nothing for 60 s. The cause is not known.
