# B250: HTTP acknowledged a cell that had expired

## How it showed

An independent test of the clients wrote a cell of 45 s ago under an age limit of 10 s. It got 200, and could not be read.

## Cause

Cells under a minute old were not checked. All families also shared the earliest horizon of the table's limits.

## Fix

Every cell is checked, against its own family's cutoff, by the means of [B249](2249-b249-a-misspelt-family-narrowed-an-answer.md). The exception is gone.

## Test

`TestHTTPRefusesACellThatAShortAgeLimitHasPassed`.

## Cost

One small call for each HTTP write. In return, a write of older cells no longer needs etcd.
