# B178: a journal is dropped while its segment's file is moved away

## How it showed

By reading, and then in the simulation. After a power cut, the logs' files were moved out of all three folders, the nodes started, and the files were put back, as the seal's message advises.
The seal then said that all three nodes had lost bytes that they had synced. Before there were journals, the files were whole.

## Cause

A replay wrote nothing for a missing file, since a seal takes its absence for a sign. It then removed the journal, which alone had the last records.

## Fix

The journal stays until the file is back or mended, or the registry no longer has the segment. The node asks that itself, since nobody has it delete a file that it lacks.

## Test

`sim.TestAJournalOutlastsASegmentThatIsMovedAway`, and `sim.TestAJournalDoesNotWaitForTheFileOfADeletedSegment` for the end of the wait.

## Cost

Up to 10 s of acknowledged writes, with a report. No release had it.
