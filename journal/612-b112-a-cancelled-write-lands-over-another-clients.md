# B112: A cancelled write can land over another client's later write

## How it showed

In the simulation, a write was held up in the network and cancelled. Another client wrote the row, and then the first write landed. A sender that is killed looks the same to the server.

## Cause

Only its own sender can call an attempt off. Others are safe once it has [run out](502-b2-abandoned-writes-landed-late.md), as a rule after a second, and a cancelled call did not wait for that.
Each gateway is a client of its own. One that misses a pause (under 0.1 s, or with its clock stopped and its lease intact) may also send a write whose caller has given up.

## Fix

A call that is cancelled sends `call-off` to its node, and returns when that is answered or the attempt has run out. The node checks terms under the commit lock, so after its
answer the attempt is either in the log already or never will be. A write that leaves a shared call does the same. The others in that call are refused, and sent again.

**What is left.** A sender that is killed can neither call off nor wait, and a Bigtable client that cancels does not wait for its gateway to do so. The server sees the same
bytes at the same moment whether the sender of a delayed request is alive or dead, so it would have to ask, and hold the row until the answer came: the answer can be delayed too.
Asking only when the row has been written since the request was sent needs a look-up for every row. That moment is known only to within a round trip and 30 ms of drift, so nearly every
write to a row that two clients share would ask. Each would hold the row for a round trip to its client, or for a second if that had died. This design was not built.

## Test

`sim.TestBugACancelledWriteUndoesAnotherClientsNext`, `sim.TestACancelledChangeReturnsOnceItCannotLand` and `sim.TestACancelledWriteInASharedCallUndoesNobodysNext`.
The tests of the other defences now garble `call-off`, which would otherwise stop their attempts first. `sim.TestBugAKilledSendersWriteUndoesAnotherClientsNext` is an expected failure.

## Cost

The protocol has one more call. A cancelled write takes one more round trip to return, or up to a second if its server is silent; longer if it is large, or attempts there have lately run out.

## Second review

The first test fails on the code before the fix. The tests that garble `call-off` are as strict as they were: a true one would stop the attempt before the defence that they are for. The planted bugs in those defences are still caught.
In the table of rights, `call-off` is open to every token, as `elapsed` is. It needs the attempt's random name. After one pause of its server, a cancelled write returned 2.9 s late ([B123](623-b123-a-cancelled-drop-returns-late.md)).

The argument about what is left shows a price, and not that no fix is possible. Nor need a row be held: the server could refuse a write whose row has been written since it was sent, and a live sender would send it again.
But a distant writer of a busy row would then never get through, so holding is needed as the last resort, and either way the server must remember when each row was last written. This was reasoned only, and not built.
