# B278: a server that lost its large packets kept its tablets

## How it showed

An independent test of the core dropped one server's packets of over 1,500 bytes. Scans failed for as long as it watched.

## Cause

The probes by which the leader finds a cut had a few bytes.

## Fix

A probe has 9,500 bytes each way, which is more than a jumbo frame. So do the leader's of storage nodes, on the way there.

Padding every probe would cost 600 idle servers about 50 MB/s. So while all answer, only every fifth round is padded. After any miss, the next one is.

## Test

`sim.TestBugAServerThatLosesLargePacketsKeepsItsTablets`, with and without the catalog on that server.

## Cost

About 20 KB/s for each server, by calculation. Such a link is noticed up to 10 s later than a cut.
