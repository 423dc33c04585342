# The promise check on carried records, crowds and the off-site copy

[Section 27 of the runs](../test/promises/runs.md) has every seed and verdict. Three findings are open, and none has a test in CI.

## B193: a silent relay costs a large cluster 2.5 s

With `RELAYS=crowd` (seed 520008), a relay froze twice and lost power once. Batches for the other servers took 2.53, 2.65 and 2.74 s, where P83 and P40 allow one.
The ordinary path (seed 520006) stayed under a second, and so did a relay that was killed.

That fits `crowdTimeout`, the 2 s that a very wide write gives a relay. It was chosen so that thousands of writers do not all give up on a relay that is only busy.
So a shorter timeout alone is no fix: the writer must tell a silent relay from a busy one. The promise and the judge are unchanged.

To repeat it: `PART=6 RELAYS=crowd ONLY=relay SERVER_FLAGS= SETTINGS= test/promises/run TERN 520008`.

## B194: no point for a minute after a power cut

In seed 520006, with a point due every 3 s, all servers had joined again 6 s after a power cut of all. A minute later there was still no new point, and the copy was 131 s old, the fault before it included.
The status said that server-1 "has not joined the cluster yet", and named one table, of those that the check keeps dropping and making again. The old point restored rightly.

The cause was not established. The stale reason suggests a round that began before the servers had joined, and that waited for a dropped table's keys until its `roundTimeout` of 90 s.

## Late expiry when the leader changes during a silence

In seed 519001 at 8f239e57, a storm froze a server, which was fenced 5 s later. Another master came to lead, and the server joined again 7 s after its fence.
A minute on, cells stamped from a second before the freeze were still read, up to 9.9 s after they were due.

The likely cause is from reading the code, and was not confirmed by a test. A leader hands on only the machines that it has just heard (`recordWitnesses`).
So the next has no pace for the silent server, cannot learn from its machine that it was not paused, and records the silence. That errs towards keeping cells.
The same seed did not show it at 53e3e863, but that code is still there, so the second run is no sign of a fix.
