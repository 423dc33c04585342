# B94: A master's return after a power cut stopped etcd for 5 s

## How it showed

One master of three lost power, and started again some seconds later. etcd then applied nothing for up to 5 s, and healthy servers lost their leases and were fenced.

## Cause

The other members' Raft streams to it had filled their socket buffers, and were blocked in a write. The master that returned had its old member removed.
etcd applies a removal in its one apply loop, and waits there for the stream's writer, whose deadline is 5 s.

## Fix

The peer port ends a stream's writes within 50 ms of its reader's removal (`cutOnRemoval`). That covers `tern remove-master` too. The deadline stays, so slow links lose nothing.

## Test

`test/bugs/scripts/master-return-fences-servers.sh`.

## Cost

A goroutine for each stream, which wakes 20 times a second. Not measured.

## Second review

Since B68 a sound master that returns is not removed, so the script no longer has to reach this fix. `etcd.TestARemovalDoesNotWaitForABlockedStream` does:
without `cutOnRemoval` its removal took over 4 s.
