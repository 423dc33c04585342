# B273: what a predicate read was not charged

## How it showed

An independent test of limits and rights found it. A token of 512 KiB a second had a row of 1 MiB searched 7,112 times in 10 s.

## Cause

An update paid only for its key and the cells that it wrote.

## Fix

Conditional writes, increments and appends also pay for the bytes that they go through.

## Test

`TestATokenPaysForWhatItDidItself`.

## Cost

Such calls reach a limit on bytes sooner.
