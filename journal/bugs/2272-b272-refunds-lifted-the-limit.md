# B272: refunds let a token store hundreds of times its limit

## How it showed

An independent test of limits and rights found it. Batches of one large row and 500 refused empty ones passed at up to 310 times a limit on bytes.

## Cause

Each refused row gave back an equal part of the cost, whatever its size.

## Fix

A write, direct or relayed, pays for the rows and bytes that were not refused.

## Test

`TestATokenPaysForWhatItDidItself`.

## Cost

A limited token's write is decoded once more if some of it fails.
