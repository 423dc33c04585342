# B8: a damaged log tail was believed while its other copy was away

## How it showed

A write was on two nodes. After a power cut one of them booted late, and the other had a flipped bit in its last record, or a file that was cut short. The log was
sealed without the write, and the sound copy was deleted when it came back. A disk that was 30 s old passed too, if its node had been unable to reach etcd.

## Cause

The seal knew one sign of a loss on a node that had restarted: a count that was behind etcd's. That says nothing of single files, and the node itself had to report it.

## Fix

- The log's writer records in etcd, about once a second, how much each holder has synced. It is the writer and not the node, since a node that cannot reach etcd goes on acknowledging.
- Before it mends anything, a seal reads the last of those bytes from each disk, and records which lack them. A seal that fails records what its witnesses have said. So neither a mend nor a restart ends a doubt.
- A mend tells which copies have the next record whole, with a bad checksum. A power cut can leave a whole record with a hole, so one with a sector of zeros, or that ends in zeros, counts as torn.
- Each of these counts as a loss, as an absent node does, and with two losses the seal waits.
- A seal that goes on without a disk leaves a record of that, which outlives the log. The keeper deletes that node's copy only once the node has found nothing beyond the end.
  Otherwise the copy is renamed, and the status tells of it.

That left the last second, if it was cut off or zeroed on one disk while the other that has it was away. [A high-water mark](#a-high-water-mark) now shows that too, unless it is lost as well.
Those records are then not served, but they are kept and reported if that disk returns.

## Test

`sim.TestBugLogTailIsLostWhileItsOtherCopyBootsLate`, `sim.TestBugAnOldDiskPassesIfItsNodeMissedEtcd`, and those in `internal/wal/tails_test.go`, of which
`TestTornTailsAreNoDoubtThoughANodeStaysAway` is the opposite case, as is `sim.TestAPowerCutAndALateNodeRaiseNoDoubt`.

## Cost

Each log that is being written costs etcd two reads and a write a second. With more than 66 storage nodes that is rarer: every 6 s with 400. A seal after a power cut
reads two more keys, and 512 bytes of each copy. Neither was measured. A recovery waits for an absent node in the cases above. After a power cut under load, a node that
returns late may keep a file of up to a segment's size for each log, until a person removes it. The record for a disk that never returns stays in etcd.

## Second review

A value of zeros raises no false doubt, since records are compressed and end in a checksum (`sim.TestAValueOfZerosIsNoLostTail`). But a value that does not compress
keeps its zeros. With a sector of them, a record with a flipped bit passed for torn, and an acknowledged write was lost (`sim.TestBugAFlippedBitIsTakenForATornTail`).
Now a record of up to 1 MiB is damaged if one bit explains its checksum (`stored.TestAFlippedBitIsDamageWhateverZerosTheRecordHas`). By calculation, that is so by chance
for one torn record in 500 of that size, and in 500,000 of 1 KiB. The recovery then waits for an absent node. Other damage to a record with such zeros is dealt with [below](#several-wrong-bits-beside-zeros).

**What is left** has an expected failure, `sim.TestBugAWholeDiskUndoesItsLastSyncs`. Take two runs that end in a power cut, after which the third node is away. In one, the first and third have acknowledged a
write, and the first disk drops it, and its mark, before the registry has heard. In the other, the write was never sent, and the third node is destroyed. The registry and the two disks are the same in both. The second
must recover without a person, so the first does too. If the disk shows a loss in another log, the seal waits: see [below](#second-review-of-the-zeros-and-of-what-is-left). Otherwise only a third synced witness of every write could tell them apart, and then no write would succeed with one node of three down, or without etcd.

By reading: an idle log asks etcd nothing. The pause between reports grows with the storage nodes and not with the servers, so 600 busy servers beside 66 nodes write 600 times a second.
The three mutants of `store` and `wal` are still caught. Upgrades from 7b6468c pass: all at once, machine by machine and with the servers first. Sixty simulated power cuts, with values of up to 700 kB in flight and one node away, stopped no recovery. No power was cut to a real file system.

A further reviewer flipped single bits. One that left its byte zero, as in a space, still passed for a hole in a record that has zeros of its own. Now it does so only if zeros
go on from there to the end of the sector or record (`stored.TestBugABitThatFlipsToAZeroByteIsTakenForAHole`).

A header whose last byte began a sector, and flipped to zero, passed for torn too. Now the payload's first byte must also be zero (`stored.TestBugAHeadersLastByteIsTakenForALostSector`).
Lost sectors raise no false doubt, wherever they cut a header (`stored.TestLostSectorsAreNoDamageWhereverTheyCutAHeader`).

A further reviewer read that change and ran its tests, and found no lost sector that it takes for damage.

## Several wrong bits beside zeros

A record's one checksum cannot tell several wrong bits from a lost sector, if the record has a sector of zeros of its own. But a later record's header says how much of the log was durable when
that was appended. So once a record with 256 aligned zeros is durable, the writer appends an empty one, and acknowledges nothing from the first on until the second is durable too.
Any two copies that acknowledge it then show a seal that it was not torn, whatever the damage. No format changes: every version's replay passes over the empty record, and every version's seal reads its header.

`sim.TestBugTwoFlippedBitsBesideZerosAreTakenForAHole` lost the write before, with two bits and with nine. It replaces a test of that name in `stored`, which asked for the verdict from the one record's bytes.
The cost is a second sync for such a write, and for those that share its first. It takes a value that has such zeros and does not compress. Speed was not measured.

That did not cover several wrong bits in a record of the last second that ends in a zero byte, as one in 256 does, and is followed by more bytes. That passed for a write that was saved in part.
A second sync for those would be paid by most syncs of a busy log. Nor did it cover damage that itself zeroes a sector. The high-water mark has since covered both.

## Seen in the promise check

With seed 81004, the fault that halves one disk's logs lost acknowledged writes of the last 0.3 s. One server's last segment was sealed without the absent node, which later kept 334 records.
That disk did show its loss elsewhere: an earlier segment of the same log was short, and another log's seal said that it had lost synced bytes.
By all signs the segment was so new that the registry knew of no bytes in the half that was lost.

## A high-water mark

To count such a disk as a loss in every seal, as is now done too, is not enough: the harmed log may be the only one, or be sealed first. So the node keeps the evidence itself. Beside each segment is a file that says how
much of it has been synced. The node syncs the segment, then the mark, and only then answers. So the mark covers all that it has acknowledged, and no power cut leaves it ahead of the segment. A fence reports it.
A holder whose mark is beyond the end that a seal has found counts as a loss, and with another holder absent the seal waits. No mend changes a mark, so neither the order of the seals nor a restart matters.

`sim.TestBugADiskThatHasLostOneLogIsBelievedForAnother` and `sim.TestBugTheLastWriteIsLostWithoutATrace` were expected failures, and pass unchanged. `wal.TestAMarkShowsALossOfWhichTheRegistryKnowsNothing` is new.
`wal.TestALongerTailThatTurnsUpLateIsKeptAndReported` needs a loss that goes unnoticed, so it now takes the whole disk back and not only the log.

**The cost is a second sync, in series, for every sync of a log.** It overwrites 12 bytes in place. A write waits for both.
In `sim.TestSharesOfWideBatchesShareSyncsAndLoneWritersDoNotWait`, 240 batches took 47 syncs for each copy, where 30 were allowed. That test now allows 30 for the log, and as many for its mark.
The fleet still keeps up with 2 million readings a second: [the runs](../781-record-of-runs-up-to-82e4e8d6.md#what-the-fixes-since-7b6468c-cost). Each segment has one more file, which earlier versions leave alone.
A segment that an earlier version wrote has no mark, and is judged as before. So is one whose mark is destroyed too, or goes back with it: that is what is left.

After the loss, [B33](533-b33-a-client-followed-a-copy.md)'s check kept the running clients from the whole cluster. That was right, and stays: a log had been sealed before a place that had been acknowledged to them.
A client does not know which of its rows that concerns, and to go on would have given it wrong answers.

## Second review of the zeros, and of what is left

- Where there is no mark, several wrong bits still passed for a tear in a record that ends in a zero byte. That needs no second sync. If only a record's last one to three bytes were lost, other bytes in their
  place give it its checksum, and undoing the division shows whether any do. If none do it is damaged (`stored.TestBugDamageBeforeALastZeroByteIsTakenForATear`, which failed before, and checks true tears too).
- Readers saw a record with zeros before it could be acknowledged. They now see it only then (`sim.TestBugAReadSeesARecordWithZerosBeforeItIsSafe`, which failed before).
- Lone records with zeros were acknowledged and kept across rolls, kills of each storage node and of the server, and a power cut (`sim.TestLoneRecordsWithZerosAreAcknowledgedAcrossRollsAndKills`).
  That the replay of 7b6468c passes over the empty record was only read.
- Ordinary writes do not need that record. Of 930 encoded batches of 1 to 10,000 cells, none had such zeros: 8-byte counters, random numbers, numbers that are nearly all zero, zero-filled values of 8 bytes to 1 MiB, and values half of zeros.
- The test that was replaced asked for a verdict that one record's bytes cannot give. The new one requires the same write to survive, with the same two bits and with more, so it is as strict.
- A disk that undoes a log and its mark may still be shown up by another log, of which the registry has heard more. So a seal that goes on without one disk now also reads, on each restarted node, the last synced bytes
  of the other open segments of the same run, and a cut in any counts as a loss. A seal that finds a cut records it for those segments before it mends its own
  (`wal.TestBugADiskThatUndoesOneLogIsBelievedForAnother`, whose two cases failed before). A cut goes unnoticed if a seal with two witnesses has mended it first.
  Such a seal lists all segments, and reads a key and 512 bytes for each that is open on those nodes; not measured. After such a cut, all logs that the disk shares with an absent node wait for that node.
- For a disk that shows no loss anywhere, the argument that there is no fix stands. The client is a third witness, but it may die in the same power cut. The second node's memory is one too, and the power cut erases it.

A further reviewer attacked the first two of those changes, and broke neither.

- 11,858 random tears of a last record raised no doubt. Of 29,975 records with one to three wrong bytes, which ended in zero to three zero bytes, 11 passed for torn. All 11 ended in three zeros,
  as one record in 16 million does, and there the checksum has only 8 bits left to tell by. Four zeros leave none, but a value's own do not count, since a record ends in a checksum.
- While a record with zeros waited for its second sync, no scan, conditional write or append showed it. Nor did a read after an attempt to flush, back up, split or move its tablet.
- With about a third of all records treated as if they had zeros, 150 random schedules of faults passed.

## Second review of the mark

Nothing was broken.

- A mark that is emptied, cut, zeroed or has wrong bits raises no doubt (`wal.TestADamagedMarkIsNoDoubt`). One sound slot shows a loss that it covers (`wal.TestOneSoundSlotOfAMarkShowsALoss`).
  Both slots are in one block of 4 KiB, so a disk that tears such a block loses the mark, and the segment is judged without one.
- Three busy logs lost power, one node stayed away, and the others lost power again between the seals. Each seal succeeded at once (`wal.TestPowerCutsAmidBusyLogsAndTheirSealsAreNoDoubt`).
  That tries the marks, and the search for cuts in other logs.
- A write whose mark finds no room is not acknowledged, and succeeds once there is room (`wal.TestAWriteWaitsForRoomForItsMark`).
- In one run with real processes, a storage node went back to 7b6468c with marks in its folder, and was upgraded again. The cluster served, recovered its server each time, and passed `tern check`.
- By reading only: no mend shortens a copy, and a node removes a mark without a segment only if the registry has no such segment.

Two tests were changed with the mark.

- `wal.TestALongerTailThatTurnsUpLateIsKeptAndReported` is as strict. Its checks are the same. Its old fault is now noticed, which `TestAMarkShowsALossOfWhichTheRegistryKnowsNothing` requires.
- `sim.TestSharesOfWideBatchesShareSyncsAndLoneWritersDoNotWait` is as strict about the log's syncs, and about the 3 ms of a lone write. With the writer's gathering taken out it fails, with 239 syncs of each kind.
  **It is not as strict about all of a disk's syncs**: it allows 60 where it allowed 30, and the old limit is not met. The old test was not wrong. That is the cost of the mark.

## An attempt at a third witness, on 2 January 2027

The argument claims too much where it says that no write would succeed with one node down. The registry can be the third witness for just those writes that lack a third copy.

**Tried.** A prototype acknowledged a record once three nodes had synced it, or two had and the registry had their progress, which it sent after 10 ms. Rolls were left as they were.
`sim.TestBugAWholeDiskUndoesItsLastSyncs` then passed 20 of 20 times, and eight tests of stalls, syncs and power cuts passed once each.

**Why it failed.** Writes then need etcd whenever one storage node is slow. One storage node was frozen while etcd had no quorum for 3 s, as when a machine pauses that has a storage node and etcd's leader.
A write took 3.01 s in each of five runs, against 10 to 20 ms without the change. That breaks the limit of one second for one ordinary pause. By design, every sync of a log with a lagging copy is also a write to etcd,
where there is now one a second; that load was not measured. It was dropped.

**The argument, precisely.** Assume that a write is acknowledged while only two storage nodes and its server can be reached, and that a cluster returns from a power cut with any one node gone.
In one history the write is on the first and third nodes, the first disk undoes it, and the third is away. In the other it was never sent, and the third is destroyed. All that runs is the same in both.
So one of the two assumptions has to go, and the prototype gave up the first.

## A third witness that may fail

**Tried again, and failed.** The prototype above was rebuilt. `wal.TestOneSoundSlotOfAMarkShowsALoss` failed, and `wal.TestAMarkShowsALossOfWhichTheRegistryKnowsNothing` hung until the run's time was up.
Both write while a node is frozen and etcd is down. Its run of the simulation was stopped after 1,070 cases, none of which had failed.

**Fix.** So the wait has an end. A record that two nodes have synced waits for the third. After 10 ms, or at once if that node is down, the writer records its progress in etcd, and then acknowledges.
The seal already counts a disk that lacks such bytes as a loss, so no format and no recovery changes. If etcd fails or takes 250 ms, two copies are enough until the next regular report is due, as before.
That also takes the load off an etcd that is slow. A log calls at most once in 1.5 ms for each storage node of the cluster.

**Test.** `sim.TestBugAWholeDiskUndoesItsLastSyncs` was an expected failure, and passes with the same steps. `sim.TestWritesGoOnWhileACopyAndEtcdAreBothLate` is the case that ended the prototype.
The tests of `wal`, `clustertest` and the simulation pass unchanged, as do ten of `e2e` in which nodes fail. So do the slow tests of the simulation and eight of upgrades from 7b6468c. The other slow tests and accidents were not run with it.

**Cost.** A write waits for the slowest of three copies, or for etcd. These are single runs of 5 s with real processes on three cores: three masters, three logs, and 1,000 single rows a second.

| | storage nodes | median, ms | p99, ms | writes to etcd a second, for each log |
| --- | --- | --- | --- | --- |
| without a witness | 3 | 2.0 | 6.1 | 1 |
| without a witness | 3, one killed | 1.8 | 7.9 | 1 |
| with it | 3 | 2.7 | 7.5 | 1 |
| with it | 3, one killed | 18.9 | 36.2 | 101 to 107 |
| with it | 5, one killed | 2.2 | 5.3 | 1 |
| a prototype, at the pace for 400 nodes | 3, one killed | 307 | 619 | not counted |

Where another volume has three sound nodes, a log moves there, so one dead node costs etcd nothing for long. If a third of all nodes are down, every busy log calls.
By calculation 600 logs then write 1,000 times a second beside 400 nodes, and their writes wait as in the last row. Beside 66 nodes they would try 6,000 times, until the limit of 250 ms held them back.
That etcd took 3,185 such reports a second from 600 callers. With 400 nodes, a node that is slow but not given up can add up to 600 ms to its logs' writes, and so to wide batches. Nothing was measured on a fleet.

**What is left** is a write that has neither witness: the third copy lags, and etcd fails the writer too (`sim.TestBugAWholeDiskUndoesSyncsThatEtcdMissed`, an expected failure).
By reading, so is one whose report meets a roll: etcd takes none for a segment that it does not list yet. For the first, the argument above stands.
A witness on a fourth storage node would need no etcd, but a cluster of three has none. It needs a new call and a new file, and was not tried.

## Second review of the third witness

**Writes stalled in large clusters.** The simulation was given records of more storage nodes, and one of the three real ones was paused. At the pace for 400 nodes a write waited up to 676 ms.
At that for 1,000 it waited 1.5 s, also during a split, and 3.0 s during a merge, which took 15.6 s. The pause between a log's calls is now 250 ms at most.
The longest write through a split, a move, a merge or a drop then took 323 ms at either size. `sim.TestAPausedNodeStallsNoWriteInALargeCluster` fails without that, and passed 50 times with it.

**Cost.** The figures above for 400 nodes no longer hold. While a third of them are down, 600 busy logs call 2,400 times a second, by calculation, and a lone writer makes four writes a second.

**The load on etcd.** Callers made the two reads and the transaction of a report, with its limit of 250 ms and a rest after a failure. Three real members ran in their process, with seven watchers.
These are single runs of 20 s. No renewal of a 5 s lease failed, so no further bound was added. Rolls and recoveries were not run under this load: the last column stands for one of their steps.

| callers | pause, ms | cores | reports made a second | longest renewal, ms | longest other transaction, ms |
| --- | --- | --- | --- | --- | --- |
| 600 | 99 | 4 | 5,157 | 37 | 66 |
| 600 | 99 | 1 | 680 | 151 | 201 |
| 1,500 | 250 | 1 | 264 | 111 | 110 |

On one core, many reports ran out of time. Their writes would go without a witness, which is the case that is left.

**What held.** Forty simulated power cuts came at random moments under load, while one node's syncs lagged, and one node stayed away after each. None lost an increment or stopped the recovery.
So did 24 random schedules, and the tests of `wal` with the race detector. Reading found no missed wake-up, and no record that is acknowledged on fewer than two copies of each open segment.

**The changed tests.** `sim.TestBugAWholeDiskUndoesItsLastSyncs` has the same steps as before, and fails if the writer asks for no witness. The planted bug "acknowledge after one copy" makes the same code as before, and is still caught.

### Second review of the limit of 250 ms

No fault was found. A throwaway simulation had records of 1,000 storage nodes, one real node paused for 9 s or more, and a split. It ran three times so, and three times with etcd's quorum lost for 2 s.
No increment was lost, and no read was stale. The longest write took 502 ms, and the longest read 13 ms.
`sim.TestAPausedNodeStallsNoWriteInALargeCluster` passed three times, and failed in one run without the limit, with a write of 611 ms. In 103 runs of a copy of it, the longest write took 266 ms of the 500 allowed.
No real etcd was put under load.

## A storage node as the witness

**Cause.** The only witness was etcd, by the server's own connection. And etcd dropped a report for a segment whose roll had not landed, while the writer took that for a success. So it did once a seal had begun.

**Fix.**

- If etcd fails or takes 50 ms, the writer asks up to two storage nodes outside the two copies' domains. Each syncs the name of an empty file that says how far the holders had got, and answers.
  It tells etcd when it can, and after a restart before it registers. So the seal is unchanged: it finds that a disk lacks synced bytes, waits, and names the node that it needs.
- While a node runs in a fourth domain, the writer never goes without a witness. It waits.
- Without one, it also asks the two holders to tell etcd. That covers a server whose own way to etcd is cut or slow.
- etcd keeps the progress of both segments of a roll. A report counts only if the writer is still alive afterwards.

**Tests.** Each failed without the fix. `sim.TestBugAWholeDiskUndoesSyncsThatEtcdMissed` was the expected failure, and passes with the same steps. New are
`sim.TestBugAWholeDiskUndoesSyncsWhileEtcdIsDownBesideAFourthNode`, `wal.TestBugARecordThatMeetsARollHasNoWitness`, `wal.TestBugADeadWritersReportCountsAsAWitness` and `registry.TestProgressIsKeptForBothSegmentsOfARoll`.
In the fixture of `wal`, an etcd that is down for the writer is now also down for nodes that would pass on its progress. The tests of marks and of late tails need a registry that has heard nothing, and are themselves unchanged.

**Cost.** A report to etcd takes a third read. With four domains, writes wait for as long as the third copy, etcd and all other nodes fail together. There is a new call, a new kind of file, and a field in two records. Speed was not measured.

**The test of syncs has its first limit again:** 30 for each copy, of the log and its mark together. It took 47. Unhurried records now gather for up to 12 ms and not 6, and it took 25 to 27 in 50 runs.
So the shares of wide batches wait up to 6 ms longer on a busy log. A lone writer does not wait.

**What is left** is a cluster with three domains in which the third copy lags and nobody reaches etcd (`sim.TestBugAWholeDiskUndoesSyncsThatOnlyTwoNodesKnewOf`, an expected failure).
A witness that is itself away during the seal is a third fault, and is not waited for.

**Why neither the write nor the recovery can wait there.** Take three machines A, B and C, each with a storage node and a master. Two things are promised:

1. A write takes under a second while any one machine is frozen, even if it leads etcd. An election takes longer.
2. After a power cut, the cluster serves within a minute though any one machine is destroyed.

In one history B, which leads etcd, freezes at time t. By the first promise a write is acknowledged before t + 1 s, and only A and C can have stored anything about it. All lose power, A's disk goes back to t, and C boots late.
In the other, all lose power at t, and C is destroyed. A and B hold the same bytes in both. By the second promise they serve in the second history, so they do in the first, without the write.
No other witness helps, since there is no third machine. Nor does a flag that tells the recovery to wait: if it is written after t it is undone, and if before, it is in both histories.
So one promise has to go, for every freeze or for every power cut, or a disk has to honour its syncs. The argument does not cover masters on machines of their own. Those could keep notes too, which was not built: a fourth storage node beside one does the same.

### What a review found

**Writes never ended beside a slow witness.** With four domains, each search for a witness was called off after 250 ms and begun again. If the third copy was away, the log had no better volume, and both etcd and the other nodes took longer than that,
no write was ever acknowledged. Slow disks or a slow network are enough for that. Now a search that may not fail has twice as long as the last one took, up to 5 s. With three domains nothing changes.
`sim.TestBugWritesWaitForeverForAWitnessThatIsSlow` failed in 10 cases of 10 without that. The cost: after a search that nobody has answered, the next choice of nodes can be up to 5 s away.

The two tests in `wal` skipped themselves if the machine stalled for 250 ms. They now have a silent node in a fourth domain, so the writer waits for etcd however long that takes.

## A witness that is away during the seal

**How it showed.** A storage node kept a note of a write, and lost power before it could tell etcd. It booted late, as did one copy, and the other copy's disk had undone the write. The seal went on without it.

**Cause.** The seal asked only etcd, and could not know who might have a note: the writer chose nodes at random.

**Fix.** A segment's record names its witnesses: two nodes outside the holders' domains, or else one beside each holder. The writer asks those first, and others 50 ms later.
A seal whose end rests on two disks, of which one has restarted, fences the named nodes and records the notes in their answers. It waits for one that does not answer, and names it. It does not wait for

- one in the absent holder's own domain, which cannot have witnessed what that holder had. So the loss of one machine, or of one whole domain, holds up nothing;
- one that has been declared lost, after 5 minutes or by `tern forget-store`;
- one that keeps its lease through 7 s of silence, since that reaches etcd itself.

A segment that names none may have notes anywhere, so all nodes count. It is an earlier version's, or was begun while only its holders ran.

**Tests.** `sim.TestBugAWholeDiskUndoesSyncsWhileItsWitnessBootsLate` and `wal.TestBugASealGoesOnWithoutTheOnlyWitnesses` lost the write without the wait.
The opposite cases are `sim.TestWitnessesThatAreAwayHoldUpNoOtherSeal` and `wal.TestASealWaitsForNamedWitnessesOnlyAndUntilTheyAreLost`.

**Cost.** If a power cut leaves nodes away in two domains, a log that has one as a holder and one as a witness waits for up to 5 minutes. Without the names, every log of either node would.
By calculation, for two given nodes that is twice as likely as that both are holders, which has always meant a wait: a segment has six such pairs, and three of holders.
And the two need not share a volume, so this passes the limit of 60 s where that was met before ([B82](582-b82-recoveries-that-can-pass-a-minute.md)). A log that no tablet needs waits too, and its server's other log with it. A write makes no more calls than before unless the named nodes fail. There is a field in a record, and one in an answer.

**What is left of this case.** The write is still lost if its witness stays away until it is declared lost. To wait longer would need a person after every power cut that destroys two such nodes, though nearly never was anything lost.
So it is if the named nodes failed the writer too, and the one that stood in is away. The writer cannot record that name, since etcd has failed it, and to wait for the named ones would stall writes.

## The masters as witnesses

**Cause.** With three domains and a third copy that lags, the only witness was etcd. That takes no write without a leader, though most masters and their disks may be well.

**Fix.** Where a write could go without a witness, the writer now also asks all masters, and a majority of answers counts. Each keeps a note as a storage node does, by the same code (`notes`), and hands it in when etcd is back.
A seal needs most masters, so one of them has the note. A master refuses a writer that it does not know to be alive. If there are storage nodes to ask, the masters come 50 ms after them, and each syncs only two notes at a time: etcd has the same disk.
The limit of 250 ms stays, so masters that are slow, old or full stall nothing.

**Tests.** `sim.TestBugAWholeDiskUndoesSyncsThatOnlyTwoNodesKnewOf` was the expected failure, and passes with the same steps. `sim.TestBugAWholeDiskUndoesSyncsDuringAnElection` has one master frozen at the write, and another away at the seal.
Both lose the write if no master is asked. The opposite case is `sim.TestWritesGoOnWhileACopyEtcdAndTheMastersAreAllLate`.

**Cost.** Real processes ran on three cores of a crowded machine: three masters, three storage nodes, and 170 single rows a second. A master and a storage node were paused together for 3 s, each pair in turn, in two clusters of each version. No write failed.

| | version | median, ms | p99, ms | longest, ms |
| --- | --- | --- | --- | --- |
| no pause | ad33830 | 2.5 | 7 | 12 |
| no pause | with both changes | 2.4 to 2.8 | 11 to 22 | 51 |
| paused | ad33830 | 16 to 24 | 236 to 297 | 327 |
| paused | with both changes | 16 to 26 | 58 to 87 | 110 |

Without a pause no master was seen to have a note, and the higher p99 there did not repeat. A reviewer ran both versions side by side, and wrote to each in turn for four spells of 15 s:
p99 was 8.5 to 12.1 ms with ad33830, and 8.7 to 12.5 ms with both changes. In a pause, a master's answer ends the wait that used to run to 250 ms. Each server and each master has one more watch on etcd.
Nothing was measured with many logs. With a whole domain of a large cluster down and etcd slow, the masters will not keep up, and those writes go without a witness as before.

**What is left** has an expected failure, `sim.TestBugAWholeDiskUndoesSyncsThatOnlyTwoMachinesKnewOf`: three machines, each with a storage node and a master. The two masters that answer are then on the machines of the two copies.
That is just the case of [the argument above](#a-storage-node-as-the-witness), so no fix is possible within the limits of a second and a minute. Also left:

- Masters with an outside etcd have no folder, and keep no notes.
- The seal does not ask the masters. One hands in its notes as soon as it serves, and a node counts as absent only after 20 s. But a holder that returns with an empty disk counts at once, and that seal could come first.
- The majority is of the masters whose leases hold. With two of five down, that is two, and need not meet a later quorum.
