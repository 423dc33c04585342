# B538: the status called a distant server's tablets not served

## How it showed

An independent test gave a server a round trip of 1.2 s. Its tablets answered, and the status had them as NOT SERVED.

## Cause

The status went by the leader's poll, which has 1 s.

## Fix

A server that fails the polls still counts as serving while it answers most of the other servers' probes, which have 2 s. A longer poll would have made it a candidate for more tablets.

## Test

`sim.TestTheStatusCountsADistantServersTabletsAsServed`.

## Cost

The status follows such a server a round of probes late. It still says that the server does not answer the master.
