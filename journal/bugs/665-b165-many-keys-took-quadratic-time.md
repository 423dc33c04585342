# B165: reads and drops of many keys took far longer than their size needs

## How it showed

`GetMany` of 50,000 keys allocated 313 MiB, and of 200,000 keys 4,984 MiB. A million keys ran out of their 60 s. `DropRows` of 20,000 keys was partly done after 60 s.

## Cause

Each call of a scan copied all the ranges that were left, and then kept 1,024. `DropRows` made one drop, and so one write to the catalog, for each key.

## Fix

A scan finds its next 1,024 ranges by binary search. The two reads now allocate 30 and 107 MiB.

`DropRows` of over 16 single keys drops the first, which checks the table and the caller's right, and deletes the rest by one batch of row deletes. A test that writes 40,000 rows, drops
20,000 and scans the rest takes 0.4 s. Sending all ranges in one drop was not tried: a tablet keeps only 512 dropped ranges before it rewrites files.

## Test

`goclient.TestTheWorkOfAMultiGetGrowsOnlyWithItsKeys`, `goclient.TestADropOfManyKeysTakesThoseAndNoOthers`.

## Cost

Those keys leave the disks as deleted rows do, and not as dropped ranges. Many ranges that are not single keys still take one drop each.
