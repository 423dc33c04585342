# B921: questions about who had departed cost a slow cluster connections

## How it showed

By reading, before any release. With every answer 1.5 s late, a simulated client that made 20 writes asked 68 times who had departed, and broke off each question.
So all the clients of an overloaded cluster would make connections to it, masters included. A client that is over 200 ms away never got the answer.

## Cause

Each node had 200 ms to answer, however slow the last had been. A call that is broken off costs its connection.

## Fix

A question may take twice as long as the last one did, from 200 ms to 4 s.

## Test

`sim.TestAClientOfASlowClusterWaitsToHearWhoHasDeparted`.

## Cost

If two nodes in a row that a client asks are dead, it turns to the third after 600 ms, and not 400.
