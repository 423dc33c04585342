# B1355: a read-only table's copy was told to repeat old drops

## How it showed

An independent test of B1352's fix, before any release. A bad load was dropped and loaded again, and the table was made read-only, backed up, copied out and copied in.
`copy-in` listed the old drop and said to repeat it, which deleted the good rows from the restored table.

## Cause

A source that has failed over is read-only, and nothing says since when. So the fix listed all drops for any read-only table, on the guess that to list too many is safe. It is not: the advice is to repeat them.

## Fix

That part of the fix is undone. A former source's copy is again told only of the drops since its backup, which is now part of B1353.

## Test

`sim.TestBugACopyOfAReadOnlyTableIsToldOfNoDropThatItHasHad`, and the script that showed it. B1352's test has lost its case of a former source.

## Cost

B1353 is wider. By reading, a broken replica's copy, and a restore after a first copy (B1351), can still list a drop that the backup has had. The manual warns of that.
