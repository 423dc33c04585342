# B154: `Dump.java` wrote other rows, and fewer versions, than it was asked for

## How it showed

With equal bounds it dumped all 6,000 rows of a table. Of two versions within a millisecond it kept one.

## Cause

Google's HBase adapter (2.15.6) sends an empty range as no range, which means every row; Google's emulator gives the same. And it keeps one version for each of HBase's milliseconds.

## Fix

Equal bounds give a file with no rows, and swapped ones an error. Behind the adapter, the program reads with the Bigtable client that the adapter contains, in microseconds. It does so by reflection,
since it must also compile with only HBase's classes. A second program would have left the first one wrong.

Other programs' empty scans cannot be mended here: the gateway gets the same request as for a whole table. The manual says so.

## Test

The part `dump` of `test/compat/run`.

## Cost

The program depends on the names under which the adapter packs that client. If they change, it fails and leaves no file.
