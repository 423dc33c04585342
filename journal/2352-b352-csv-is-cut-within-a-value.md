# B352: an answer in CSV can be cut within a value

## How it showed

An independent test of B329's fix stopped a server while curl read CSV at 1 MB/s. curl reported the break, but the saved text ended within a value, and could be imported.

## Cause

A slow reader nearly always has a piece half sent, and the connection ends wherever the socket had got to.

## Fix

None yet. Ending pieces at rows (B329) was not enough. Quoting every value would make most cuts unparsable, but changes the output that programs read, and a cut just after a comma still parses. Only the missing last chunk shows every break.

## Test

`TestBugCSVThatIsCutWithinAPieceParses` is the expected failure.

## Cost

None.
