# B1284: a gateway checked requests against a replaced server's memory

## How it showed

An independent test of B1280's fix, on real processes, 3 times of 3. 0.2.0 has it too. One server was cut off from etcd and replaced, and a table was then altered or made again.
Sound gateways answered 200 to a write of a cell that had expired, and to a read of a family that was gone, once or twice each.

## Cause

The HTTP API checks a request against some node's copy of the definition, and asks etcd only before it objects. It asked any server, and a server answered from memory however long it had missed etcd.

## Fix

A gateway asks only its own server, and otherwise for the definition in force. A server whose lease is overdue names no table from memory, as it already gave no directory.
The second alone would have left the 5 s in which a replaced server still believes in its lease.

## Test

`sim.TestBugAGatewayGoesByNoOtherServersMemoryOfATable` and `sim.TestBugAServerThatHasLostEtcdNamesNoTableFromMemory`. The script that showed it gave 400 to all of 300 calls, also with no wait after the change.

## Cost

None; the question no longer leaves the machine. What is left: a gateway goes by its own server's watch, which lags by milliseconds, or by up to a lease if that very server has just lost etcd.
To close that, every HTTP request would have to read etcd, or the owner would have to check the definition's version.
