# B193: a silent relay stalls a large cluster's writes for 2.5 s

## How it showed

With a relay frozen or without power, batches for the other servers took 2.5 to 2.7 s ([990](../990-the-check-of-carried-records-and-the-copy.md)).

## Cause

A very wide write gives a relay 2 s and then pauses, so that thousands of writers do not leave one that is only busy ([943](../943-two-thousand-writers-and-one-slow-machine.md)). It could not tell that from one that is silent.

## Fix

After 350 ms the client asks the deputy for its readings, which has the deputy call the relay, once for all writers. If the readings of 450 ms later lack the relay, and have half of the group, the deputy takes over.
The client asks about its shares through the deputy, and sends the refused ones that way with no pause. No call is new, and none goes direct.

In every other case the relay keeps its 2 s. A client's late calls share the questions, and stop asking a deputy that takes over 300 ms. A slow owner causes none, since its relay answers after 300 ms.

## Test

`sim.TestInALargeClusterASilentRelayCostsLessThanASecond` had writes of up to 3.1 s without the fix.
`sim.TestInALargeClusterWritersKeepARelayThatIsOnlyBusy` and `sim.TestInALargeClusterWritersKeepARelayWhoseMachineIsSlow` guard the other side. The second delays the deputy's calls by the 400 ms of 943.

## Cost

While a relay is late, each client has a connection to the deputy, and makes about two small calls a second. All writers leave a relay that is over 450 ms from its deputy, as they leave one that is killed.
**No run had thousands of writers.** The slow machine of 943 should be repeated.

The stall is still over a second if the deputy is slow or silent too. It can also be, by one more question, if the deputy had read the relay's clock within 200 ms before the call.
