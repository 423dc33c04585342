# B1271: Slow logs starved relayed writes

## How it showed

An independent test of the core made each write to the logs take 0.6 s, with 12 servers and 20 batches a second. Over 90% of the relayed batches failed at their deadline of 10 s, for as long as that lasted.
The same client's direct batches all succeeded. Nothing was lost or wrong.

## Cause

A relay breaks a delivery off after 500 ms, takes the owner for silent, and declines the shares behind it. Its next question needs no log, so it hears from the owner again at once.
Each such reading reset the writer's patience, which therefore never ran out.

## Fix

The writer judges the way to an owner by its shares too. Once most have been too slow for as long as its patience, it sends them direct for a time: [1750](../1750-a-way-is-judged-by-its-shares.md).

## Test

`sim.TestBugSlowLogsStarveRelayedWrites`. With a deadline of 10 s, 333 of 360 batches failed, and now none does. With one of 2 s none fails after the first 8 s.
On real processes, with 0.6 s for each round trip to the storage nodes, all 880 batches succeed. After the first 5 s the longest takes 1.8 s.

## Cost

The batches of the first 5 s still wait for up to 7 s, and fail if they have less. With 2,000 writers that time is 45 s.
While the logs stay slow, each writer has connections to all its owners. It returns to the relays up to a minute after the fault's end.

## The rest

An independent test of this fix sent the same load from 100 clients, and most batches still failed: 284 of 300 with a deadline of 4 s, and 241 with 10 s. Before the fix all did. By reading, a client leaves its relay only after one unbroken spell of slow shares, and a gap of 5 s begins that anew.

No writer could cure that, since the cause was in the delivery. Now an owner whose record is not durable after 250 ms answers the relay at once, and goes on waiting.
The next delivery then comes in time, and the writers ask for the outcome with copies: [1781](../1781-an-owner-does-not-keep-its-relay-waiting.md).

`sim.TestBugSlowLogsStarveWritersThatWriteSeldom` has 60 writers with a batch every 3 s. With logs of 0.6 s, 117 of 120 batches failed or took over 2 s. Now the longest takes under 1.8 s, and no writer leaves its relay.
The first test now allows no failure from the first second on. The costs above no longer arise from slow logs.
