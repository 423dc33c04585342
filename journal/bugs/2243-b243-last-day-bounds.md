# B243: The manual's bounds missed imported readings

## How it showed

An independent test of files found it. A scan from `09:30:00Z`, as the manual spelt it, missed the readings of that second.

## Cause

An import writes `09:30:00.000000Z`, and `.` sorts before `Z`.

## Fix

The manual gives bounds with no `Z`, which suit keys of any precision, and says why. New keys could not be spelt otherwise without parting from the stored ones, and a scan must compare bytes.

## Test

`mapping.TestBugTheManualsBoundLiesBetweenTheRightKeys` takes the bound from the page.

## Cost

None.
