# Storage nodes keep a copy of the time before cells expire by it

## Problem

[B175](bugs/675-b175-a-cell-returns-with-lost-revisions.md): cells expired by records that the masters then lost unnoticed. [906](906-lost-hearings-have-no-small-fix.md) showed that a fix must act before a cell is hidden.
A second case turned up here: the step of `tern confirm-time --expire` could be lost in the same way, and all that it had expired then returned.

## Options

Only the last was built.

- **Expire by a hearing that storage nodes have seen in etcd** (906). The hearing would pass through a publication, a node's check, a reading and a second publication. Limits under 6 s would be late with no fault.
- **Stamp each publication.** Every loss of last revisions would then stop the cluster, which undoes B172's fix.
- **Put the hearing in each server's log, or each tablet's row.** Idle servers would write twice a second, or commit every tablet once in each age limit. Expiry would stop when the disks are full.
- **Write each record to the storage nodes first, and let their votes hand it back.**

## Choice

The last, in `registry/timecopy.go` and `files/timecopy.go`. The record and the cutoff are unchanged, and so is promptness while storage nodes answer.

- Whoever publishes, leader or server, first sends the record to the nodes that vouch for a timeline. Those in half of the failure domains must sync it.
- It waits 0.1 s for that, or up to 1 s after a long break. Otherwise it publishes with the last `Heard` that was copied. So a slow disk holds up no read, and delays only a limit shorter than its sync.
- Only `Heard`, and the steps `known` and `expire`, hasten expiry in a way that the next leader could not work out again. The first two wait for the copy, and the command fails without it.
- A vote carries the node's copy, and the write that confirms the timeline brings the time up to it. So there is no new wait, and the copy is as safe as a stamp.
- A node keeps two files of 4 KiB and overwrites them in turn, which works on a full disk. The cost is two syncs a second on up to 18 nodes.

**B174's rest.** A storage node takes records only for segments that name its run. So a server that slept through a power cut must roll its log before it writes, and etcd remembers that however often the nodes restart.
With trust in NTP, a server that has rolled since the last leader's record now counts as having written.

**Overdue cells after a lost quorum.** The promise check had seen cells up to 14 s overdue, for 2 s. None had been hidden, so none returned, but they were late with right clocks.
A server that has missed a change of leader sets its count back to that leader's first word. If etcd has had no quorum since, that word is stale, and the record no longer looks late.
The simulation shows just that in 5 runs of 5; the check's own logs were not examined. Reads of due cells now wait until a prompt poll settles the count, for 10 s at most.

### Tests

| was | is |
| --- | --- |
| `TestBugACellReturnsIfTheLostRevisionsSpanItsAgeLimit` | `TestNoCellReturnsThoughTheLostRevisionsSpanItsAgeLimit`, unchanged |
| `TestCellsThatExpiredSinceTheRecordsWereCopiedReturnUntilTheLagIsEnded` | It now removes the storage nodes' copies too. Without that no cell returns, which `TestTheStorageNodesBringBackATimeThatWasPutBack` asserts. |

These failed without the fixes: the first above, `TestNoCellReturnsThatExpiredInLostRevisionsWithNoLeader`, `TestNoCellReturnsThoughTheEndOfTheLagIsLost`, `TestNoCellExpiresByAHearingThatNoStorageNodeHas`,
`TestAStaleFirstRecordOfALeaderShowsNoOverdueCell`, and the second case of `TestTrustInNTPShortensNoLifeOfAPausedServersCell`.

## Wrong guesses

- That the record needs a second `Heard`. It does only if the copy follows the publication. The first record after a lost quorum would then have shown overdue cells.
- That the overdue cells were a silent server's doing. The check's age limits are 40 s and more, so a silence of 13 s delays nothing. In 36 runs with a frozen server and a lost quorum, no cell was a second late.
