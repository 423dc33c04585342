# B437: a cell from just before a failover waits for a leader

## How it showed

A second reader saw that the oracle of expiry allows it, while the manual called such cells on time. It was listed as K23. In the simulation, a cell with a limit of 2 s is read 6 s after the masters die.

## Cause

Expiry stops at `Record.Heard`, which trails the leader's death by up to a reading of the clocks and a publication.

## Fix

None yet: it is open. This argument was first taken for a proof that no fix exists. Let t be the last timestamp for which a server has vouched.

1. A cell gets the timestamp t + 1 ms, and the masters die.
2. The masters die, the server is paused for an hour, and then gives a cell the timestamp t + 1 ms.

A server that was not paused publishes the same records in both, and no cell stores who chose its timestamp. So a record that expires the first cell on time expires the second an hour early, against P34.
A read could wait instead of returning the cell, but a failover would then stall reads. Faster readings would narrow the window and leave it.

An independent test of expiry refuted that. The argument assumes that only a leader hears the servers. While etcd has a quorum, the server that advances the watermark could read every unfenced server's clock,
and raise `Heard` by the leader's rules. The two histories then differ, since the paused server does not vouch. That has not been tried.

## Test

`sim.TestBugACellFromJustBeforeAFailoverWaitsForALeader`, which is expected to fail.

## Cost

Only an age limit that is shorter than the time without a leader is affected.
