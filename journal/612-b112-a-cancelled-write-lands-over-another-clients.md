# B112: A cancelled write can land over another client's later write

## How it showed

In the simulation, a write was held up in the network and cancelled. Another client wrote the row, and then the first write landed. A sender that is killed looks the same to the server.

## Cause

Only its own sender can call an attempt off. Others are safe once it has [run out](502-b2-abandoned-writes-landed-late.md), as a rule after a second, and a cancelled call does not wait for that.
Each gateway is a client of its own. One that misses a pause (under 0.1 s, or with its clock stopped and its lease intact) may also send a write whose caller has given up.

## Fix

None yet. End calls by deadlines, or let a second pass before another process writes the row.

A cancelled call could wait too, but then every cancellation of a write would take up to a second, and a killed sender still could not. To cover both, a server would have to refuse a write whose row has been written since it was sent.

## Test

`sim.TestBugACancelledWriteUndoesAnotherClientsNext` is an expected failure.

## Cost

None.
