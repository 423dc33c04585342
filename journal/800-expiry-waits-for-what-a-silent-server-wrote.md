# Expiry waits only for the silences in which a server may have written

## Problem

[B167](bugs/667-b167-a-short-pause-shortens-a-cells-life.md): a server that was paused for under 30 s stamped cells that expired early by the pause.
It had to end with no cost for each row, no new wait, and no late expiry after a server's ordinary death. [703](703-storage-nodes-uptimes-do-not-end-b167.md) had failed.

## Options

- **Find the pause before the write is acknowledged.** That was 703. It needs a machine that ran through the pause, and so fails on the side of loss.
- **Record every silence of a server that is then fenced.** Nothing is lost, but each dead machine would delay the cells whose timestamps fall within its last lease.
- **Record a silence unless it is shown to be harmless.** Missing evidence then costs promptness, and never data.
- **Delay only the silent server's tablets.** The leader would have to know how far that server had hidden cells, or they would return. It was not built.

## Choice

The third, in `clustertime/hearing.go`. No timestamp changes, and no write is refused.

- **Expiry stops a second before the last moment at which every server had the time,** for every age limit over 2 s. A poll can set a server back by that second.
- **A silence is harmless if the server's machine was not paused.** Any node on the same boot shows that by its uptime. The leader waits up to 15 s after the fence for one, if it has no other evidence.
- **Or if the server logged nothing in it.** Each storage node keeps the time of each writer's last records, and sends that with its clocks. It costs one lock and one reading of the clock for each message of a log.
  An acknowledged record is on two nodes of a volume, so one node of each may be silent or have restarted. A storage node that was paused makes a record seem later, which is the safe side.
  This also ends the delay after a long silence without writes.
- **The record lists the silent servers,** so that a leader which fences one and dies leaves the question to the next.
- **With no leader, the server that advances the record reads the others' counts.** It used to trust their leases, which allowed a pause of a lease's length.
  Servers that were paused together still agree. So the next leader then takes only their machines as proof that more time has passed, and follows the clocks by a move.
- **The stricter cutoff begins with cluster version 4,** at a run count that the record names. So servers of two versions agree, and no cell returns at the change.

It costs promptness in two cases. A limit shorter than a server's silence waits for its end: about 7 s for a dead machine, or for as long as no master leads.
Clocks are read every 5 ms for each node, so with 1,200 nodes a limit under 7 s always waits a little. And if a server wrote for over 2 s unheard, and its machine is gone, the cells with timestamps from that silence are late by it.
With over 400 nodes that can follow any busy machine's death.

### What is left

A server's time counts as right within 2 s, so a pause of less can cost a cell that much, and a limit of up to 2 s waits only for a silence of 28 s or more.
In one execution a server is paused for a second and then stamps a write. In the other it stamps the write first, and the record and its other messages are a second on their way.
Until it is heard again, every other node sees the same, and in the second the cell is due by its timestamp. The 2 s themselves are a choice: twice the longest that a reading may travel.
`sim.TestAPauseWithinTheClocksToleranceCostsACellNoMoreThanItsLength` asserts the outcome. Nobody has yet tried to refute this.

### B170 and B171

**B170.** The record of the time names its generation. A leader that finds a loss accepted since then serves nothing until the run count is 12 s beyond the record's, by a witness or by waiting.
Holding only the reads of due cells would have needed a new field for servers, and would not have covered a change of rules. To add 12 s to the count would have expired cells early.
The storage nodes now save every 10 s from the start of the last save, and not from the end of the rest after it. An older copy, from nodes that could not save, is the limit for records that are put back.

**B171.** Time that a late witness proves while timestamps still wait is no silence, since no cell has the earlier count. A server that a poll has set back now waits for that leader's record, which says whether to wait.
The storage nodes restart at a recovery and forget the arrivals, so the old servers are cleared by their machines, once they have started again.
The record names 16 machines, so a larger cluster still records that silence.

### Tests

| was | is |
| --- | --- |
| `TestBugAShortPauseOfAServerShortensItsCellsLives` | `TestAShortPauseOfAServerShortensNoCellsLife`, with its two cases and six more, among them those that 703 lost |
| `TestBugCellsReturnAfterAnAcceptedLossThoughTheCopyIsRecent` | `TestNoCellReturnsAfterAnAcceptedLossWithARecentCopy`, unchanged |
| `TestBugCellsExpireLateAfterTheMastersAreRecovered` | `TestCellsExpireOnTimeAfterTheMastersAreRecovered`, unchanged |
| `TestOnlyALongSilenceOfAServerThatIsThenFencedIsRecorded` | `TestASilenceIsRecordedOnlyIfAFencedServerMayHaveWrittenInIt`. The length no longer decides. |

`TestTheDeathOfAServersMachineDelaysNoExpiry` checks for false alarms. The first test now catches the planted bug that forgets a silence.
The two tests of B139 that did still pass with it, since their servers vouch for one another, and the move then keeps the cells.

## Wrong guesses

- That a system must tell a pause from a death to keep the cell. It need only keep the cell whenever it cannot tell, and make that rare.
- That B171 had one cause. With `catchUp` mended its test still failed, now by the new rule: the servers were fenced 4 s before they had started again, and nothing could speak for them. Hence the wait for their machines.
- That the test of short pauses depended on the arrivals. It passed without them, since its storage nodes had run for less than the pause. They now run for longer first.
