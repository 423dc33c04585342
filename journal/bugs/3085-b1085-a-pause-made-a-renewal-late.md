# B1085: a server's own pause made its renewals late

## How it showed

Four healthy servers were all stopped for 1.5 or 2.5 s at a time, with 20 ms between. They were fenced up to seven times in 50 s, some while "still answering".

## Cause

To mend [B468](2468-b468-a-slow-server-stopped-expiry.md) again, an answer of etcd that took over a second did not count. That second included the process's own pauses, so a part of [B988](2988-b988-starved-nodes-lost-their-leases.md) came back.
After 10 s without an answer that counted, a server stopped renewing at all.

## Fix

The second is ten waits of 100 ms, so a pause of any length costs one of them. [1620](../1620-the-check-of-the-leases.md) has the runs.

## Test

`registry.TestASlowLinkEndsALeaseAndTheHoldersOwnPausesDoNot`.

## Cost

A goroutine and a timer for each renewal. Servers that get no core for two renewals in a row still lose their leases.
