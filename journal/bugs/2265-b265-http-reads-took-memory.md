# B265: one HTTP read took a server past its memory

## How it showed

An independent test of limits and rights found it. `/latest` with 4,000 prefixes of rows of 1 MiB, or `/rows` of one row of 240 MiB, took over 2 GiB.

## Cause

`/latest` held every row before it sent one, and `/rows` held a row's whole text. Both were charged, but one call at a time may take any amount.

## Fix

`/latest` holds up to 32 MiB. Beyond that it asks for fewer prefixes at a time, down to a scan for one. A row with over 32 MiB of text is sent in pieces.

## Test

`TestTheLatestRowsAreNotAllHeldAtOnce` and `TestOnlyARowThatIsTooWideToHoldIsSentInPieces`.

## Cost

If so wide a row has to be read again, as when its server fails, the answer breaks off. A large `/latest` reads some rows twice.
