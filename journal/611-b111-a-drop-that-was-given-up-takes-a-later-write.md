# B111: A drop that was given up takes its own client's later write

## How it showed

In the simulation, a drop of rows ended as unknown, and its client wrote a row in the range without repeating the drop. Then the drop landed, and took the row.

## Cause

A drop's [terms](502-b2-abandoned-writes-landed-late.md) are checked by the master before it begins. Its orders to the servers have none, and the client's next write goes to a server, so it calls off nothing at the master.

## Fix

A client remembers the rows and the ticket T of each drop that has ended as unknown, until a repeat succeeds. Before it writes one of those rows it calls `call-off-drops`. The master has each tablet in question
commit a new epoch and the ticket T + 1, and delete nothing. The write is sent only after that.

- An order that is on its way names the old epoch, so it is void. One that the server has begun holds the tablet's change lock, so it ends first.
- A master that reads the row later finds a higher ticket, and passes the tablet over. Only a caller that is still waiting asks again.
- Every later drop has T + 1 or more, so none is kept out. A tablet that has such a ticket is left as it is, so the call can be repeated.

**What is left.** Only the client that sent the drop knows of it. Another process's write can still be taken, and so can one through another gateway or with another token, or one that reaches the gateway before the gateway's
own call has ended. Repeat the drop until it succeeds, and only then write. If the master or a server is too old for the call, the write goes on without it.

## Test

`sim.TestBugADropThatWasGivenUpTakesItsClientsNextWrite`, `sim.TestACancelledDropSparesItsClientsNextWritesWhateverFollows` and `sim.TestManyWritersCallOffADropAtOnce`. A planted bug leaves out the new epoch.
The first test's last case, in which another process writes, is an expected failure. No test has older nodes.

## Cost

The protocol has one more call and one more order. After a drop has ended as unknown, that client's first write to each of its tablets waits for a leading master, and the tablet pauses as for a drop.
So do the other entries of its batch, and a batch also waits for the tablets between its rows. A gateway is one client for each token, so this holds for all who share that. Speed: not measured.

## Second review

A drop that another client still waits for, and that has a lower ticket, is called off too. It is sent again, and is done when it is reported as done (`sim.TestCallingOffADropDoesNotLoseAnotherClientsDrop`).
A doubt holds up no write to a later table of that name (`sim.TestADropInDoubtHoldsUpNoWriteToALaterTableOfThatName`).

Every write compared each of its rows with each range in doubt, and those stay until they are written or dropped again. It now makes a binary search first
(`client.TestAWriteElsewhereIsNotComparedWithEveryDropInDoubt`, which failed without that). The ranges still have no bound but their client's life, even once their table is gone.

By reading only: a gateway has one client for each token, and a token that may not drop gets no ticket, so it has nothing to call off. A write with another token is thus neither held up nor protected.
A master of 7b6468c answers *unimplemented* before it looks at the rights. A recovery of the masters raises the generation, so earlier tickets stay valid.
