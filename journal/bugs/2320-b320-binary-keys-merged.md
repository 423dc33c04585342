# B320: Binary keys lost bytes that look like spaces

## How it showed

An independent test of clients and connectors found it. With Kafka's keys as 8-byte numbers, 20 of 1,000 devices had no row.

## Cause

The mapping trimmed every field of a key as text, so 9 to 13 and 32 became one key.

## Fix

It trims neither `@key` nor a value that is not text.

## Test

`mapping.TestBugABinaryKeyKeepsTheBytesThatLookLikeSpaces`.

## Cost

A Kafka key of text keeps its spaces too. A binary value in Parquet that happens to be text throughout is still trimmed, unless the template says `:text`.
