# B329: an answer in CSV that broke off ended in a false value

## How it showed

An independent test of the connectors killed a server while its answer waited for another tablet. curl reported the break, but the saved text ended in `12` for `120`, and could be imported.

## Cause

Each piece held back its last two bytes, so that JSON is cut within a line. In CSV those are a value's last character and the line's end.

## Fix

Pieces of CSV end with a row. What is left is B352.

## Test

`TestAPieceOfCSVEndsWithAWholeValue`.

## Cost

None.
