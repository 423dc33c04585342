# The check of two gaps found by reading

[798](798-the-check-by-a-second-reader.md) and [797](797-the-check-of-backups-under-wrong-clocks.md) each left a possible loss untested. Both were real.

## A witness on an empty folder that cannot be reached

The third fix of [792](792-the-check-of-the-logs-end.md) made a seal wait for a named witness on an unconfirmed folder, but only if it answered. One that kept its lease and was out of the sealer's reach
counted as having handed in its notes, which were on the absent disk. The seal then ended the log before an acknowledged write.

A seal now waits for such a witness if it answers or runs. As before, its own disk or `tern forget-disk` ends the wait.

`sim.TestASealWaitsForAWitnessOnAnEmptyFolderThatItCannotReach` lost the write in 5 runs of 5 without the fix, and passed 20 of 20 with it.
It shares its steps with `sim.TestANodeOnAnEmptyFolderIsNotHeardAsAWitness`, which are unchanged, and also cuts the calls from masters and servers to the witness.

## A sequence that is two steps beyond the log

The fix of [668](bugs/668-b168-a-refused-write-left-the-sequence-unlogged.md) assumed that refused writes raise a tablet's sequence by only one step beyond the log. But a client's cell at exactly that step then passes for the server's,
and a refused write that follows it takes a second. A write at the first step was then below the sequence, and did not log it. After a crash, the next put replaced that version.

A tablet now remembers the latest timestamp that its records have carried, and a write that goes beyond that logs the sequence. This replaces the comparison with the sequence itself, so it holds for any number of unlogged steps.
A tablet that has just been opened remembers none, which may cost one that is ahead a step of 1 ms. No stored format changes.

`sim.TestAVersionBelowAnUnloggedSequenceIsFollowedAfterACrash` lost the version without the fix in 5 runs of 5 for a put, and 3 of 5 for an append. With it, both passed 20 of 20.
