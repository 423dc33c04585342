# The check of the storage nodes' journal

A second reader tried to make the journal and the beat lose an acknowledged write, or end a log silently.

## What broke

| fault | fix | test in `sim` |
| --- | --- | --- |
| [B178](bugs/678-b178-a-journal-is-dropped-while-its-segment-is-away.md) | | |
| A journal with two unreadable files stayed for good. After each later start its node called every log short, so a power cut with one domain away waited. | It goes with the last segment that it may have records of. | `TestAnUnreadableJournalCastsNoDoubtOnLaterLogs` |
| A checkpoint tried once to remove its journal. After a failure, deleted rows stayed until the next start. | It tries again. | `TestAJournalIsRemovedThoughTheFirstAttemptFails` |

## What held

- **Random executions.** `sim.TestOneHarmedJournalLosesNoWrite` has five layouts, large records among small ones, faults of nodes, and writes or syncs that fail for one kind of file.
  Then the power fails, a domain stays off, and one node's journal is cut, flipped or zeroed, with or without its mark. 200 runs before the fixes lost nothing, and every wait named an absent node.
- **The earlier program,** once, on real processes that were killed with journals open. 7329fbd1 refused the cluster's version and left the journals as they were. This version then had all 300 rows.
- **By reading only:** fences and mends beside a commit, final marks, deletion beside a replay, copied folders, full and hanging disks, held records at a roll, and the arrivals of [800](800-expiry-waits-for-what-a-silent-server-wrote.md), which a beat can only make later.

## What is left

These were found by reading. Each takes a second fault to cost anything.

- `keepTail` looks at a copy whose replay is still failing, so it can miss records beyond the log's end that only the journal has.
- `raiseMark` always writes the first slot, which may be the higher. If a power cut tears it, the mark falls back to the journal's.
- A damaged record in a journal whose mark is lost too leaves no sign on that node. In a segment's own file it would count as damage.
- A replay can leave a hole before records that were never acknowledged. A closed segment's third copy then has its full length, and is not repaired.
