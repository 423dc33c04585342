# B1288: a server's frozen memory kept clients from a new table for good

## How it showed

An independent test of B1281's fix, on real processes: 16 of 16 clients and 4 of 4 gateways. 0.2.0 has it too. A server was cut off from etcd and replaced, and its table was dropped and made again.
Clients that had known that server got "has been dropped" for minutes, while the status said that all was served.

## Cause

A client asks any node's memory which table has a name. The catalog said that the answer's table was dropped, so the client asked again.
One delay of 100 ms had marked the sound servers as silent, and from then on the same server was always asked first, and always answered.

## Fix

If a memory names the table that has just been found dropped, or an earlier one, the client asks for the definition in force.
B1284's fix ends this very case too, since a server whose lease is overdue no longer answers from memory. But a master that is cut off has no such lease, and a watch may lag while the lease is renewed.

## Test

`client.TestBugAMemoryThatLagsForGoodKeepsNoClientFromANewTable`, and the script that showed it.

## Cost

One more question, only after such an answer.
