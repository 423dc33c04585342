# B97: Writes that waited for one server shut out those to others

## How it showed

With 40 MB of writes waiting for a frozen server, a write of 100 KB to the gateway's own healthy server took 5.8 s: until the recovery had ended.

## Cause

A write kept its room among the 32 MiB of large requests for up to 30 s, whatever it waited for.

## Fix

While others wait for what it holds, a write makes way after 0.9 s and the time for its bytes. Only that write ends, and not its connection.
That alone lets a queue move by 32 MiB a second. So the gateway remembers for 2 s which servers such writes were waiting for, and while others wait for room it refuses large writes to them unsent.
The same holds for a tablet that pushes back, since writes now [wait for that](599-b99-the-gateway-refused-at-the-first-pushback.md).

## Test

`TestBugWaitingWritesShutOutHealthyTablets`. `TestWritesThatWaitKeepNoOtherServersOut` has five times the gateway's room in flight, to a server that is frozen, recovering or pushing back.

## Cost

A write that makes way ends with `UNAVAILABLE`, and may have been applied. A batch is refused whole if one of its rows is on such a server. Neither happens while the gateway has room.
A write that comes just after the fault can still wait about a second for room, and longer behind very large requests: one of 16 MiB gets 2.9 s.

## Second review

Attacked with real processes: 100 writers of 1 MiB through one gateway, while a server was stopped for 2.2 s again and again. Each write that failed was followed by a newer one through another gateway, and a read.
Only nine of 3,443 failed, all with `UNAVAILABLE`, and none of those landed late. What broke is in [B99](599-b99-the-gateway-refused-at-the-first-pushback.md).
