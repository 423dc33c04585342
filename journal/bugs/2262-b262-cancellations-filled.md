# B262: one request stopped a server from taking anybody's cancellations

## How it showed

An independent test of limits and rights found it. A writer cancelled 65,536 attempts that lasted ten years. From then on the server refused other tokens' cancellations, and the writes that carried them.

## Cause

All callers shared one table, which believed any end.

## Fix

Each token has its own room. An attempt that lasts over an hour counts 256 times, so little can be held for long. When all tokens together have four times one token's room, each still gets 256.

Cutting the end short would be wrong: a guard may forget an attempt only when it refuses it anyway.

## Test

`TestNoTokensCancellationsKeepOutAnothers`.

## Cost

The table can be larger. Without TLS all callers still share one room.
