# The check by a second reader

A reader who wrote none of it went through the tests that were changed after a failure or with a fix, the reviewers' own fixes in [792](792-the-check-of-the-logs-end.md), [794](794-the-check-of-unconfirmed-folders.md)
and [795](795-the-check-of-the-upgrade.md), and two limits in [793](793-the-check-of-time.md). All of it is by reading, at 93aeb299. No test was run, and neither fault below was reproduced or fixed here.

## Faults

| fault | smallest fix |
| --- | --- |
| **A seal can still pass over a witness on an empty folder** (792). `hearNode` waits for it only if it answers. If it has a lease and the sealer cannot reach it for 7 s, it counts as having told the registry, though its notes are on the absent disk. With the other faults of `sim.TestANodeOnAnEmptyFolderIsNotHeardAsAWitness`, that loses a write. | Wait for a named witness that is unconfirmed whenever it runs. |
| **[B148](bugs/648-b148-an-overwritten-value-returned.md) remains at the upgrade from version 1.** That version dropped an expired slice while an older one stayed, and its rows store no `Reached`. So when `checkInherited` sets its watermark back, an overwritten value can return. The clocks need not be wrong then, if they were fast before. | End the era of each such tablet at the old watermark. What version 1 had hidden then stays hidden. |

## The changed tests

Each is as strict about loss as before.

| test | what it gave up |
| --- | --- |
| The judge of P35 and P36 | With no lapse, nothing. A lapse excuses a late cell and a wrong timestamp, and never a missing or returning one. A cell that was stamped under wrong clocks must live its limit from its sending. After a spell of 100 days, lateness is in effect unjudged for 70 s. |
| Run 512009, P35 | A lag is allowed for longer: until 70 s after the check's own stamped write, which follows its reads and may be later than the cluster's first. P10 bounds that wait. |
| Run 512005, keepalive | A stock client without keepalive is no longer tested across a change of address. No judge was loosened, and every gateway must now take a write. The check's interval is an hour and the manual's 30 s. |
| Run 512010, P10 | A wait for "a master with newer records" passes whenever a master is late, also in the one fault that puts no master back. No forged status tests the side that passes. The audits still follow. |
| `witness.TestNotesOfEarlierVersionsAreReadAndLeaveNoFileOnceHandedIn` | Nothing. It has no linger, and does not assert that the note outlasts the first call. `sim.TestAWitnessOutlastsWhatEtcdUndoes` relies on that. |
| `datadir.TestDamagedLabelIsReplacedNotBelieved` | Nothing. It now also reads the new label from the disk. |
| The restore in `sim.TestExpiryUnderRandomClocksAndUpsets` | Cells that expire within 2 s of the backup, or of the scan of a restore with rules. That is P34's own allowance. Probes are never removed, so the new loop covers every row that the old one did. |
| `sim.TestALogThatLeftANodeOutRecoversWithoutAPerson` | Nothing about loss: the write must still be read, with no node declared lost. But the case of an orderly stop now needs a person for the masters' vote, despite the test's name. [The promises](../docs/developing/promises.md#power-cuts-that-wait) list that wait. |

## The other fixes

No fault was found in these:

- **792.** A note is dropped only after a second call with the same counts, and that call writes nothing for a segment that is closed or gone. A roll is remembered before anything is acknowledged on the new segment alone, within the 250 ms that the entry states.
- **794.** `copyEnd` always has a second node, since `conclude` requires two. Stranded segments are listed before closed ones. `Outlasted` survives a node's restart, and is set only for the run that was seen.
  `BeforeGoingBack` acts only if the masters' records know of the wrong folders. A master that hung before those were used is within B44's limit.
- **795.** A damaged label is rewritten by every path that upgrades a folder. A connection to a learned address is made before its check, so a later owner of the address breaks it. Each roll call now makes one more client of etcd, whose cost at 1,000 nodes is not measured.

## The two limits

- **Records that are put back: it stands, but is narrower.** If the storage nodes' copies are as old or missing, the two executions are the same.
  But the usual `recover-master --accept-loss` knows that it took a copy, which is saved every 10 s. To hold reads for so long after it would return nothing, while copies were being saved.
  The limit's test puts back one key by 42 s, so it shows the outcome, and not that the executions are alike.
- **Slow clocks at the upgrade from version 1: it is a choice.** The two executions are alike, but one answer suits both: keep hidden what version 1 hid, and judge new cells afresh.
  That is what this version does when its own time goes back. Only the wish to bring back cells that version 1 had wrongly expired forces the return, and it causes the second fault above.

The first fault was fixed in 41b6b70c. The second is B169, and what is left of the first limit is B170.
