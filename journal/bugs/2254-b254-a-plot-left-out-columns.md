# B254: a plot silently left out columns

## How it showed

An independent test of files and pages plotted rows of 22 columns, and a column with one reading an hour. Those were neither charted nor named.

## Cause

The columns were taken from the page of rows that is shown, which has 50 rows of 20 cells.

## Fix

One scan of the stretch counts each column's numbers. It is charted if half its cells have one, and named if any has. If the scan passes 1,000 columns or 3 s, the list ends in an ellipsis.

The first fix listed the columns without values, and then sampled each at both ends. An independent test of it found that 200 sparse columns cost 400 whole scans, so the plot timed out, and that a column with words at both ends was still left out.

## Test

`TestAPlotChartsOrNamesEveryColumnWithNumbers`.

## Cost

One more scan of the stretch, whose cells reach the master.
