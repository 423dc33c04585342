# B409: failed transactions took etcd's log past its bound

## How it showed

It was K33, which [B117](617-b117-etcds-log-is-not-bounded-in-bytes.md) left. In a test, 20 MiB of transactions whose condition failed stayed in a log whose limit was 16 MiB.

## Cause

The bytes were counted by a watch, which sees only what is applied.

## Fix

The member that takes such a transaction counts it too.

The rest of K33 is no fault: the log holds up to twice the limit, and what comes during the padding. That does not grow with time.

## Test

`embedded.TestBugFailedTransactionsLetTheLogOutgrowItsBound`.

## Cost

None.
