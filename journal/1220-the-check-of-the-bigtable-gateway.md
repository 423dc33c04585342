# The check of the Bigtable gateway

## Problem

The fixes of B650, B651 and B475 had been tried only by their author. A second person tried to break them on real processes with stock clients, and read the changed tests.

## Options

### What was tried

All ran on four cores of a crowded machine.

| subject | tried | found |
| --- | --- | --- |
| Refusals, Go v1.60.1 | A call every 10 ms that waits for no other: puts, the server's time, additions, increments, and batches of one kind or three. Connections were cut within 3 s, two servers were paused, one was killed, and so was the master. | Of 18,663 rows none was lost or doubled, and every put with a timestamp was acknowledged. No client was left with a refusal. |
| The cookie, Go v1.58.0 | The same. | Of 3,325 additions none counted twice. But that client's batches retry puts with the server's time: 287 of 2,660 had two to five versions. |
| Refusals, Python's data client | 64 threads, with the master away for 42 s and the owner killed or frozen. | Nothing lost or doubled. B762. |
| Milliseconds | Several entries for one row. A table in a bucket that 5206ee07 wrote: live rows, late rows, a cell from the future, and the bucket away. | B760, B761. |
| The checkers | A program that says `NOT_APPLIED` of unknown outcomes too. | All three caught it: `tern bench chaos` with 641 violations, `test/outside` with 36, and `test/promises` with P12 and nine more. |

With the true program the first two passed. `test/promises` broke only P21: twice, Go's own HTTP client returned over 2 s late. The check had 128 goroutines waiting for a core, since it shared four with two other clusters. That run was not repeated.

The code was read for finer cells in recovery, splits, merges, restores and relays. All slices come from one function, so none can lack its bound.
A native write that overlaps a Bigtable write in one millisecond can leave two versions. That Bigtable client cannot have been shown the other's timestamp.
Java, Node and Python's classic client were not run.

### What a Bigtable write costs after the upgrade

CPU seconds of all nodes, for 100,000 rows in batches of 1,000:

| rows | cost | with the bucket away |
| --- | --- | --- |
| live, 5206ee07 | 0.3 | not tried |
| live, with a future cell in an old file | 5.2, and 0.35 with B760's fix | go on |
| older than an earlier version's files | 5.6 to 6.0, with about 600 reads of the bucket | **wait until their deadline** |

### The changed promises and tests

| what | as strict? |
| --- | --- |
| P23, and the three checkers | Stricter, since they now judge refusals that they had to take for unknown. |
| P192 | It was not true of merged writes (B762). A write that must make way, or whose gateway has lost its lease, is still refused sooner, as the manual says. |
| P62 | It was no longer true of late Bigtable writes, and now names them. **That is weaker than at 5206ee07.** |
| The gateway's tests | Yes. Each that expected `ABORTED` has the new code, and those of writes also the detail. The overload test forbids more codes. |
| The search's two rules ([1133](1133-the-gateway-in-the-simulation.md)) | Yes. One only takes orders away. The other drops a read only if one that saw the same lies within it. |
| `TestAMasterWithNoLeaderGivesASoundAdminTokenOnlyItsHealth` | Yes, for the new rule. It requires the health, so a dead site cannot pass. It passed 3 times of 3 on crowded cores. |
| `TestWithoutAQuorumEveryNodeGivesATokenOnlyItsHealth` | Stricter. No timer is left for the wait to outlast, so it only has to cover two signals. It passed 6 times of 6 on crowded cores. |

`TestUpgradeWithABucketFrom82e4e8d6` failed whenever it was slow, 10 times of 10 at 95 s. An upgrade from version 2 holds the bucket's old garbage, as documented, and `tern status` then offers `--claim-bucket`.
The test took that offer for a call for a person. It now allows that one sentence, for that version alone. This needs a second reader.

## Choice

B760 to B762 are fixed. Three things stay, and the manual says so:

- **Rows older than an earlier version's files must read.** To measure every old file would read the whole bucket after an upgrade. To guess from a slice's three recorded timestamps would lose corrections. `tern compact` ends it.
- **A future cell that has microseconds** keeps its tablet's live Bigtable writes on the locked path. A second bound in each slice would end that, at the price of a change of format.
- **Retried puts with the server's time** leave several versions. The cookie could refuse Go's retries, but would fail batches that succeed today, and does nothing for Python's classic client.

## Wrong guesses

That blocks which a compaction copies whole would hide their timestamps from the bound. Their keys are loaded.

That a table without windows would show B760 in a test. When idle it merges overlapping times anyway, so the first test passed without the fix.
