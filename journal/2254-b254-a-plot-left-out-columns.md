# B254: a plot silently left out columns

## How it showed

An independent test of files and pages plotted rows of 22 columns, and a column with one reading an hour. Those were neither charted nor named.

## Cause

The columns were taken from the page of rows that is shown, which has 50 rows of 20 cells.

## Fix

A scan without values lists the columns of the whole stretch. Each is then judged by its own first and last 50 rows: it is charted if half have numbers, and named if any has. Beyond 500 columns the list ends in an ellipsis.

## Test

`TestAPlotChartsOrNamesEveryColumnWithNumbers`.

## Cost

One more scan of the stretch, whose keys reach the master, and two short reads for each column.
