# B83: lesser stops

## How it showed

These were admitted in the documents. The [known issues](../../README.md#known-issues) have any that are left.

**A drop of rows was overtaken without end.** A client whose requests took 0.9 s to arrive never got a drop through while a nearer client kept dropping other rows of the same tablet.

**A row of over 4 GiB could not be exported.**

**Changes of a huge table loaded the master.**

## Cause

**Drops.** A tablet refuses a drop once one with a higher ticket has landed. The nearer client took a ticket and used it while the other's was on its way, every time.

**Export** held each row whole.

**Changes:** an order to a table read the heads of all its rows at once.

## Fix

**Drops.** For 10 s after a drop was overtaken, its table's drops wait at the master for lower tickets that are still on their way: for twice as long as the overtaken one took, and at first at most 5 s.
Each time that proves too short, the bound doubles, and so do the 10 s. One long pause of a client therefore does not raise it.
That only delays. What may land is decided as before.

**Export** reads cell by cell. A scan may take a row back until it has given all of it, so a row of over 16 MiB waits in a temporary file.

**Changes.** An order now takes the rows of 32 tablets of the catalog at a time. The search for unserved tablets still holds all that it finds, so making or restoring a huge table loads the master as before. `sim.TestBugTheMasterHoldsAllUnservedRowsAtOnce` is an expected failure. It counts the rounds in which the rows are dealt out, and not memory.
Portions were not tried there: a dead server's log would be read once for each, which would lengthen its recovery.

## Test

`sim.TestBugADropOfRowsIsOvertakenWithoutEnd`, `sim.TestBugADropOfRowsFromVeryFarIsOvertakenWithoutEnd` and `tables.TestAClientGetsItsTurnHoweverFarItIs`.
For the opposite, `tables.TestOneLongPauseDoesNotLengthenTheWaitForUnusedTickets`.

`transfer.TestBugExportHoldsARowWhole` has a row of 40 MiB; none of 4 GiB was tried. `TestARowThatIsTakenBackLeavesNothingInAnExport`.

`sim.TestBugAChangeReadsAllOfATablesRowsAtOnce`.

## Cost

In those 10 s, a ticket that is never used holds up the table's drops for up to 5 s. While a client that is slower than that drops rows of the table, the other drops wait for it,
and an unused ticket holds them up for up to twice its delay. The master remembers 4,096 tickets, so it does not notice a drop that more than that many overtake.

An export copies each cell once more, and needs room in `TMPDIR` for its largest rows.

A huge table's portions wait for one another, and its flush makes more and smaller files. Neither was measured.

## The masters

**A master exited if its disk filled.** etcd cannot be closed after a failed write. The master now runs its program afresh in the same process, at most every 2 s, and goes on when there is room.
So does one that finds its folder to be an old copy in that way. If the program's file has been replaced, it is the new one that runs. Test: `accidents.TestBugMasterExitsIfItsDiskFills`.

**A bad new certificate stopped etcd's new connections,** since etcd read the file itself. On Linux it is now given a file in memory, which has the last good certificate. A renewal reaches it up to a second later.
Tests: `etcd.TestBugABadNewCertificateStopsNoConnection` and `TestEtcdIsGivenARenewedCertificate`.

**A node that was cut off while all masters were replaced was stranded,** since it knew only their old addresses. A server or storage node that cannot follow etcd now asks up to five storage nodes, every 2 s, which members they use.
It tries those that most of them name, and judges their history as it does any other. Tests: `accidents.TestBugNodeThatMissedTheReplacementOfAllMastersIsStranded` and `TestBugStoreThatMissedTheReplacementOfAllMastersIsStranded`.
The cost is a new call, which earlier versions do not answer, and one list of the storage nodes by each node every five minutes. A node that restarts still needs a current `--etcd`. So does one that has missed the replacement of most storage nodes too.

**Leases had no checksum,** so a flipped bit in a master's database could make a dead node's lease last for years. etcd writes their records, so the checksum of the length is in the lease's ID, which the master now chooses.
These IDs are negative, and those that etcd chose for earlier versions never are, so an old folder is not refused. Before it starts, a master also checks that each record has its own ID, and that each key's lease is there.
Tests: `etcd.TestBugALeaseHasNoChecksum` and `TestSoundLeasesAreAcceptedAndDamagedOnesFound`. The first now takes its lease through the member's port, as nodes do, and demands what it did before.
A member was also killed 40 times while 32,522 leases were granted, revoked or left to expire, and its folder was never taken for damaged. That test was not kept.
The cost: such damage now keeps a master from starting on that data, as any other damage to its database does. The length of a lease that a master of an earlier version granted is not checked.

## Second review

A master that started afresh no longer died with `tern up`, since only its first thread had that signal: `node.TestBugAProcessThatStartsAfreshOutlivesItsParent`. The signal is now passed on.
On real processes, a master whose certificate file was cut short formed a quorum with one that restarted. The stranded node was not tried.

A client whose requests took 6 s was still overtaken without end. The bound has since been made to double.
The changes to export and to huge tables were only read, and nothing was found.

A later reviewer saw the tests of the stranded node and of the leases fail for the reasons given, and added the one for unserved rows. The passing on of the signal was only read, and its test run.

Another reviewer tried the leases' checksum. Three members granted, revoked and expired 16,259 leases, with and without a checksum, while they compacted. None of 1,829 copies of their databases was taken for damaged.
Nor was the folder of a member that had been 17,514 entries behind, or one that was recovered twice. Four upgrades from 08f3583 passed on real processes. Both tests fail if etcd chooses the IDs, and no code looks at the sign of one.

That reviewer also measured the growing wait, in 200 s of the simulation in which a distant and a near client kept dropping rows. Each of the distant one's requests was held for 6 s, one after another.
Before, none of its drops succeeded, and the near client's took at most 6 s. Now all 10 succeeded, and the near client's took up to 30 s: with a deadline of 60 s none failed, with 7 s, 14 of 94, and with 1 s, 110 of 186, where 30 of 300 had.
With requests held for 25 s, the distant drop still did not land in 200 s. The wait has no bound but the slow client's delay: `tables.TestBugASlowClientHoldsUpOtherDrops` is an expected failure. The fix stays, since both clients now make progress.

## Drops that are slow inside the cluster

**How it showed.** In the promise check on busy cores, drops of rows failed for three minutes, which breaks P46. [Two more runs](../../test/promises/runs.md#20-why-p21-p44-and-p46-broke-on-busy-cores) came close, and in one 40% of the rounds that the master answered had to be sent again: 22% had been overtaken, and the rest had run out of time.
That the cause below is what broke P46 is inferred.

**Cause.** Drops take turns as they arrive, but a higher ticket gives a lower one only 0.2 s to reach its tablets. If that takes longer, the drop can be overtaken in every round.
`sim.TestBugADropThatIsSlowInsideTheClusterIsOvertakenWithoutEnd` holds each of one drop's orders for 0.6 s while another drop begins. The drop is sent 91 times in a minute, and never lands. It is an expected failure. Nothing is lost, and no answer is wrong.

**Tried and failed.** A higher ticket waited while a lower one was under way, for twice as long as an overtaken round had taken, and at most 5 s. The test then passed 3 of 3 times.
But the promise check got much worse, in one run: 47 of 725 tries of 10 s succeeded, against 176 of 412, and 11 drops were given up after three minutes. Drops spent three quarters of their time at the master waiting for their turns,
and more were overtaken than before. So it was undone. A drop that is called off raises its tablets' ticket without waiting for a turn, which may be why; that was not tested.
