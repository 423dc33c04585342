# B1290: a latitude settled the point of an odometer

## How it showed

A review of the open bugs, from what [1140](../1140-what-shows-a-decimal-point.md) had left. A European spreadsheet writes an odometer as `125.400`, and keeps a pasted latitude of `52.50001` as text.
Saved with tabs, the file was imported with exit code 0, and a series of that column was a thousand times too small.

## Cause

[B661](2661-b661-a-tsv-file-with-three-decimals-was-refused.md)'s fix let a long fraction in any column show that the file's point is decimal. [B733](2733-b733-text-passed-for-a-decimal-point.md) had patched eight cases of that guess.
Its test for thousands was a whole number in the column, and an odometer never has one below 1,000.

## Fix

That half of B661's fix is undone, since it had traded a refusal for a wrong answer. Only a number's own column settles its point. In a file with tabs or bars a later line of it still does.

## Test

`transfer.TestBugAFileWithTabsMayShowItsDecimalPointAnywhereInTheColumn`. It replaces `TestBugAFileWithTabsMayShowItsDecimalPointAnywhere`, which required that another column settles a number's point. That was this bug, so such files must now be doubted.
B733's and B1118's tests now have their evidence in the doubted column, so that each still turns on its own case.

## Cost

A logger's file with tabs needs `--decimal point` again, if some column has only numbers such as `12.600`. The error names the flag.
