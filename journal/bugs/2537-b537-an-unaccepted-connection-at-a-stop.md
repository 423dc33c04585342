# B537: a write on a connection that a stopping server never accepted is unknown

## How it showed

K61: the resets that [B130](630-b130-a-write-met-a-closing-connection.md) left untraced. A call on a connection in the kernel's queue gets just such a reset when the listener closes.

## Cause

Without TLS, a caller sends its request as soon as the kernel has taken the connection. The server never sees it, and so cannot say goodbye.

## Fix

None yet. To empty the queue before the close only narrows the moment. A reset before any answer proves nothing, since a crash after the write looks the same.
A full fix has the caller wait for an answer on each new connection, as gateways do. But such a greeting is not traced, so a connection that stood still during it would hold a write until its deadline. It needs tracing first.

## Test

`rpc.TestBugACallThatAStoppingNodeNeverAcceptedIsUnknown` is an expected failure.

## Cost

None.
