# B1118: an interrupt made good lines bad

## How it showed

An independent test of imports. A TSV file had `12.600`, so the import read it through for its decimal mark. SIGTERM came meanwhile. About 200,000 good lines were printed as bad, the import called itself complete up to the last of them, and `--resume` refused.

## Cause

The survey returned nil both for "the file has a decimal comma" and for "I could not read it", and that answer was kept.

## Fix

A survey that fails, for any reason, returns its error. The import then stops before the chunk that needed it, as if its input had broken off there.

## Test

`transfer.TestBugASurveyThatBreaksOffMakesNoLineBad`.

## Cost

A damaged file that needs a survey now stops at its first doubtful number, and not at the damage.
