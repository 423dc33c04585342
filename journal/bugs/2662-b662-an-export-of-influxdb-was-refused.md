# B662: an export of InfluxDB was refused

## How it showed

InfluxDB 2 writes the lines `#group`, `#datatype` and `#default` above each table's header. The import stopped, since the second "may be a reading".

## Cause

That line has as many fields as the header, and a digit in the time's place: `dateTime:RFC3339`. Above a later table, all three were bad lines.

## Fix

A line that begins with one of the three words is passed over anywhere, if the header's first field has no name. That is no guess: a value without a name could never be stored.
The values of `#default` are not applied, so an empty field makes no cell, as in any CSV file (B734 has since made that a bad line). A later table with other columns is still a second header, and an error table makes bad lines.

## Test

`transfer.TestBugInfluxDBsAnnotationsArePassedOver` has every subset of the three, two tables, CRLF and byte order marks.

## Cost

None.
