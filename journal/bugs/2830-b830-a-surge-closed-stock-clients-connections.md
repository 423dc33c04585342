# B830: a surge closed stock clients' connections, and was hardly answered

## How it showed

Offered twice its capacity through the Bigtable API, with deadlines of 2 s, a cluster answered nothing from the fourth second on. Its gateways closed 39 connections with batches, and 81 with small writes. 0.1.0 did the same.

## Cause

Calls waited for room in the order in which they came, so each was begun just before its deadline. And while room is short, a call that has been awaited for a quarter of a second loses its connection. That clock also ran while the caller's bytes lay unread in the gateway's own socket.

## Fix

The intake of [1331](../1331-the-gateway-keeps-its-callers-line.md), so that room is seldom short. And before it closes a connection, the gateway looks whether it has read all that has come, for up to 5 s.

## Test

`bigtable.TestBugASurgeClosesConnectionsAndIsHardlyAnswered` and `admission.TestBugTheGatewaysOwnSlownessClosesAConnection`.

## Cost

Two locks and one allocation for each call that is not merged. A caller that keeps a busy gateway behind with useless frames holds its room for up to 5 s more.
