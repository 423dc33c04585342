# B182: a journal is dropped while a segment and its mark are moved away

## How it showed

By reading the fix of [B178](678-b178-a-journal-is-dropped-while-its-segment-is-away.md), and then in the simulation. After a power cut, the logs' files and their marks were moved out of all three folders,
the nodes started, and both were put back. 18 of 34 acknowledged rows were gone, and nothing said so.

## Cause

A replay took a segment with neither file nor mark for deleted, and removed the journal. The marks that came back were as old as the files, so the seal saw no loss.

## Fix

A journal's mark counts as a mark of each segment that it names. So the registry decides at the start whether such a segment was deleted, as it does for any mark without a file.

## Test

`sim.TestAJournalOutlastsASegmentThatIsMovedAwayWithItsMark` lost rows in 4 runs of 4 without the fix.

## Cost

Up to 10 s of acknowledged writes, silently. No release had it. A start now reads each journal's mark twice.
