# B271: a limited token made others' HTTP reads fail

## How it showed

An independent test of limits and rights found it. Beside 400 callers of a token of 10 rows a second, over half of another token's reads got 503.

## Cause

A call keeps its place while it waits out its token's limit.

## Fix

A token that has a limit gets a quarter of the places for reads, and of those for writes. All such tokens get three quarters.

## Test

`TestTokensWithLimitsLeavePlacesToOthers`.

## Cost

Such a token has at most 48 reads and 64 writes under way at one server, even within its rate. Its others wait. The room for large bodies is still shared.
