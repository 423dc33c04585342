# B437: a cell from just before a failover waits for a leader

## How it showed

A second reader saw that the oracle of expiry allows it, while the manual called such cells on time. It was listed as K23. In the simulation, a cell with a limit of 2 s is read 6 s after the masters die.

## Cause

Expiry stops at `Record.Heard`, which trails the leader's death by up to a reading of the clocks and a publication.

## Fix

This argument was first taken for a proof that no fix exists. Let t be the last timestamp for which a server has vouched.

1. A cell gets the timestamp t + 1 ms, and the masters die.
2. The masters die, the server is paused for an hour, and then gives a cell the timestamp t + 1 ms.

A server that was not paused publishes the same records in both, and no cell stores who chose its timestamp. So a record that expires the first cell on time expires the second an hour early, against P34.
A read could wait instead of returning the cell, but a failover would then stall reads. Faster readings would narrow the window and leave it.

An independent test of expiry refuted that. The argument assumes that only a leader hears the servers. While etcd has a quorum, the server that advances the watermark could read every unfenced server's clock,
and raise `Heard` by the leader's rules. The two histories then differ, since the paused server does not vouch.

What was built needs none of the leader's rules, since servers that were all paused together would pass them. The server that publishes asks each for its run count less what it may have missed, and stores the least as a `RollCall`.
A cell expires by that only once its own server has counted its whole limit, however slow the messages were. `Heard` stays the leader's, and a roll call says nothing of later run counts, so the next leader settles pauses as before.
Storage nodes get a roll call before it is published. A server also publishes that all have heard of a move.

While a server is silent the argument above holds, and later timestamps wait for its fence, as P35 says.

## Test

`sim.TestBugACellFromJustBeforeAFailoverWaitsForALeader` was the expected failure. `sim.TestARollCallShortensNoLifeOfAPausedServersCell`, `clock.TestNoCellReturnsThatExpiredByARollCall` and `registry.TestNoCopyTakesAwayARollCall` guard the other side.
Seven of the nine tests of [994](../994-record-of-the-tests-of-vouching.md) have their first timestamps again (K79), and the oracle's failover excuses nothing but a move that is put off.
`sim.TestACellThatIsStampedWithNoLeaderExpiresUnderTheNext` required the bug. It now requires the same with the roll call's messages lost.

## Cost

While no leader publishes, one server makes three more reads of etcd and calls every server, every 0.75 s. That was not measured in a large cluster. A server reads the time once more when it joins.
