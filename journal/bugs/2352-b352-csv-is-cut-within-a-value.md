# B352: an answer in CSV can be cut within a value

## How it showed

An independent test of B329's fix stopped a server while curl read CSV at 1 MB/s. curl reported the break, but the saved text ended within a value, and could be imported.

## Cause

A slow reader nearly always has a piece half sent, and the connection ends wherever the socket had got to.

## Fix

CSV goes to the socket in whole lines, up to 3,500 bytes at a time, and only when a good part of its buffer is free. The kernel takes such a write whole, and delivers it even if the process dies. Ending pieces at rows (B329) was not enough.

Given up for a break in the network or a proxy, and for longer lines. There the text can end after any byte. RFC 4180 lets the last line lack its end, so a line that is cut just after its last comma is valid, whatever is quoted. Always quoting the value would leave that cut, and one between two doubled quotation marks, and would change the output that the manual shows. Only another column would show it, which would break the programs that read these five. The missing last chunk shows every break.

An import could refuse a last line without its end, as it does from a pipe. But editors save sound files so, and other readers of the cut text would gain nothing.

## Test

`e2e.TestBugCSVEndsWithinAValueIfItsServerDies`. `TestBugCSVThatIsCutWithinAPieceParses` is the expected failure for the rest.

## Cost

Two system calls for each 3,500 bytes of CSV, and one more for each other write to an HTTP connection.

## Closed

Tern's own fault was that `tern import` stored the cut value: 120 became 12. Under an export's exact header, a last line without its end is now an error, and is not stored. That holds with `--key` too.
The prototype refused it in any file with a line for each cell, but Tern writes no other order or separator, so those files are people's, and often lack the end.
`transfer.TestBugACutExportStoresNoCutValue` cuts an export after every byte.

## Verdict

The HTTP half is no fault, and a stated limit. See [the attempts to refute that](../1142-four-arguments-that-nothing-can-be-done.md).
