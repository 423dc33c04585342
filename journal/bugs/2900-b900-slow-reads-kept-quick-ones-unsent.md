# B900: slow reads kept a client's quick ones unsent

## How it showed

Before any release, on real processes. One client ran 30 scans whose filter passed nothing, and 100 gets a second of the same table, with deadlines of 2 s.
69 of 500 gets failed as `not sent`, and 372 beside 200 such scans. The program without windows failed none. A gateway has one client, so its callers would do that to each other.

## Cause

A read held its room in the window until its first message, which for such a scan is after a second, and for a cold one is when storage answers. Late answers keep the window at 16 calls.

## Fix

A server sends an empty message once it has worked on a read or a reduction for 100 ms (`rpc.Peer.IfSlow`). So the window counts what is on its way or queued, and the server's room for 256 reads bounds the slow ones, as it did before.

The client cannot tell this by itself: to let go of silent calls would open connections in every stall. A pulse from the scan's own loop would miss the reads that wait for storage.

## Test

`sim.TestBugSlowReadsKeepAClientsOtherReadsUnsent`, which fails without the fix.

## Cost

One hold of a mutex for each message of a read. The timer is the one that begins a call's supervision.
