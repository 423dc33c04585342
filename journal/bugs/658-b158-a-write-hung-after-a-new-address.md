# B158: a write hung for 150 s if its server returned at a new address

## How it showed

A server's machine died with a write in flight, and the server was soon back under its name at a new IP address. The write ended 150 s after its tablet served again.

## Cause

The client probes a silent server on another connection. That reached the new process, so the server passed for alive, and the write waited until TCP gave up.

## Fix

Connections know their process ([B157](657-b157-stale-names-stopped-a-client.md)). After a probe, the client cuts the calls to any other process at that address, and their outcome is unknown.
If the probe gets no answer, it dials afresh, since its idle connections may all be dead. That covers reads and calls to the leading master too.

Only a caller whose own call is silent cuts anything, and only at an address that one node advertises. Cutting as soon as a dial found another process would break sound calls through a load balancer.

## Test

`bugs.TestAWriteEndsSoonIfItsServerReturnsAtANewAddress`, in which the write ended 4 s after its tablet served, and `rpc.TestOnlyACallToAReplacedProcessIsCut`.

## Cost

While an old process drains and its successor already has the name, one silent call also ends that client's other calls to the old one as unknown.
