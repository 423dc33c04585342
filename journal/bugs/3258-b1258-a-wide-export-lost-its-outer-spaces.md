# B1258: a wide export lost its outer spaces

## How it showed

An independent test of exports. With a column `r:speed `, the import of a wide CSV lost the outer spaces of every key and value, so rows could merge.

## Cause

The header had that space bare. An import takes a header with spaces around a name for a padded file.

## Fix

A name's last space is written as `\x20`.

## Test

`transfer.TestBugAWideCSVComesBackWithItsSpacesAndNotIfItIsCut`.

## Cost

None.
