# B44: Old masters serve if most failure domains know no better

## How it showed

Of three machines, the first was down for a while. Then power was cut, the second was put back to a snapshot of that age, and the third stayed off. The first two served, denied a newer table, and forked the history.

## Cause

The disks of the two machines that run are, byte for byte, those of a cluster that lost power at the moment of the snapshot, and whose third machine never came back.
That cluster must serve: the promise is to survive one machine. No rule that looks only at those two disks can serve in one case and wait in the other.
Their clocks cannot decide either, since a cluster may be off for any length of time.

## Fix

The wrong answers are not fixed. Only waiting for every failure domain after each restart of the masters would cure them, and then one dead machine would stop the cluster at the next power cut.

The damage is limited. The history notes the domains that missed the vote, and the collector deletes nothing until each has agreed, or all its nodes are declared lost. So the files of the
later history are still there when the third machine objects within `--lost-after`, which is five minutes by default. Servers still trim the logs that they have written since.

## Test

`accidents.TestBugMostDomainsKnowNoBetter` is an expected failure. `sim.TestNothingIsCollectedUntilAnUnheardDomainAgrees` shows the hold, and its end.

## Cost

Garbage stays for up to `--lost-after` when the masters restart while a whole failure domain is off. A new field in the history, which earlier versions ignore.

## Second review

The test is the original. The argument was read for a third witness, and none was found: servers keep no state, clients may all be new, and a bucket is optional.
Waiting for every domain would break the promise that a cluster returns from a power cut while one storage node stays off.
