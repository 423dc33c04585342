# B111: A drop that was given up takes its own client's later write

## How it showed

In the simulation, a drop of rows ended as unknown, and its client wrote a row in the range without repeating the drop. Then the drop landed, and took the row.

## Cause

A drop's [terms](502-b2-abandoned-writes-landed-late.md) are checked by the master before it begins. Its orders to the servers have none, and the client's next write goes to a server, so it calls off nothing at the master.

## Fix

None yet. A client that repeats the drop until it succeeds, and only then writes, is safe: the repeat's ticket keeps the first drop out.

To try: before its next write to the range, the client has a higher ticket recorded in those tablets, by an order that drops nothing. That needs a new call and a new order, and such writes would wait for a master.

## Test

`sim.TestBugADropThatWasGivenUpTakesItsClientsNextWrite` is an expected failure.

## Cost

None.
