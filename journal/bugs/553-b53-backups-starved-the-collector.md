# B53: regular backups stopped all collection of garbage

## How it showed

While a small table was backed up more often than one survey of the catalog takes, no file of any table was deleted, and the status had no note.

## Cause

A backup or restore that overlapped a survey voided it, with no error. The next survey began from nothing, and met the next backup.

## Fix

The collector waits for such a backup or restore, surveys its rows too, and repeats that until one listing of the tables shows no other. If one is unfinished for ten minutes, the round fails and the status says why.

## Test

`TestBugBackupsStarveCollector`. `TestABackupBehindTheCollectorsBackKeepsItsFiles` and its planted bug still show that such a backup keeps its files.

## Cost

None is known. A survey still reads every backup's rows for each span of files, and a round that fails still begins again with the first span. This was not run at 1.2 million tablets.

## Second review

Reading found no order of backups, restores and drops in which a needed file is deleted. But while backups followed one another without a pause, the survey never ended, and nothing said so.
A backup that begins after its table has been surveyed is now passed over, since it can have no file that the survey missed (`sim.TestBugBackupsWithoutAPauseStarveCollector`, which failed before,
and `collector.TestOnlyABackupThatBeganAfterItsTablesSurveyIsPassedOver`). Restores or copies of backups that overlap without a pause would still hold a survey up; that was not run.

A further review ran chains of 25 backups, drops, restores and compactions against slow surveys, 18 times. No row was lost. With every clone passed over, all six runs failed.

Overlapping copies of backups have now been run, and no file was deleted for 12 minutes: `sim.TestBugCopiesOfBackupsWithoutAPauseStarveCollector`. Four scripts that restored without a pause
did not hold the collector up, in seven runs.

Copies and restores are now passed over too, if they began after their source backup had been surveyed, and that test passes.

After that change, a table's only file was passed through 15 rounds of backup, copy and restore, each source deleted at once, against surveys of three speeds. It was kept (`sim.TestFilesThatPassFromCloneToCloneAreKept`). With every clone passed over, that test fails.
