# B420: An export resumed another's file

## How it showed

An independent test of clients and connectors interrupted exports of two tables to one name, and resumed the first. It succeeded, with 20,000 rows of the other table in place of its own.

## Cause

Progress is kept for each table, the partial file is shared, and only its length was checked.

## Fix

The progress has the CRC of what was written, as an import's has of what was read.

## Test

`transfer.TestBugAnExportResumesNoFileThatAnotherHasWritten`.

## Cost

A resumed export reads its partial file once.
