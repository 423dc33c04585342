# The check of ingest

A second reader followed the manual with 18 files in the forms of pandas, R, Spark, spreadsheets, `psql`, Java and JavaScript, and read the bridges.

## What broke

| fault | now |
| --- | --- |
| [B179](bugs/679-b179-mqtt-shares-with-one-client-id-lose-messages.md) | |
| `2027-01-08-10:00` was read in silence as midnight at an offset of ten hours, whatever `--time-zone` said. | It is refused as ambiguous. |
| An IMEI that a spreadsheet had saved as `3.56938E+14` became a key, so that many devices were one. | It is refused, unless the key has `{imei:text}`. |
| A bridge whose clock was ahead set live readings aside as expired, and did not write them. | It does both. A run of them still stops it, and the reason names its clock. |
| Three usual spellings of times were refused: Java's `ZonedDateTime`, JavaScript's `toString`, and a narrow space before `AM`. | They are read. |
| The unnamed column of row numbers from pandas and R was refused with no remedy. | The message gives one. Dropping it unasked could drop data. |

The tests are cases in `mapping`'s tables, and `bridge.TestAMessageThatSeemsExpiredIsWrittenAndSetAside`.

## What held

- Parquet from pyarrow, also in Spark's flavour: timestamps of 96 bits, nested lists with the older names, maps, decimals, unsigned numbers and backslashes. Lists of two levels were not tried.
- UTF-16, Latin-1, a row of units, a row of totals and stray quotes are refused with their cause. Two times that differ by nanoseconds are reported as a replaced cell.
- By reading: Kafka's offsets are marked only in the order of arrival and after the write, so a rebalance can only repeat messages. A retry sends a key's later rows again too. Dead letters are durable before the acknowledgement.
- A misspelt Kafka topic is warned of. An import writes the cells that seem expired by its clock, and only its report can be wrong.

## What is left

A given `--time-unit` is believed for a number that is really a date: `20270108090000` in `ms` is in the year 2612. Without the flag, the message says to rewrite a date.
