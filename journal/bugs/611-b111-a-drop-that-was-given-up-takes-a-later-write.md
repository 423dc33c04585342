# B111: A drop that was given up takes its own client's later write

## How it showed

In the simulation, a drop of rows ended as unknown, and its client wrote a row in the range without repeating the drop. Then the drop landed, and took the row.

## Cause

A drop's [terms](502-b2-abandoned-writes-landed-late.md) are checked by the master before it begins. Its orders to the servers had none, and the client's next write goes to a server, so it calls off nothing at the master.

## Fix

A client remembers the rows and the ticket T of each drop that has ended as unknown, until a repeat succeeds. Before it writes one of those rows it calls `call-off-drops`. The master has each tablet in question
commit a new epoch and the ticket T + 1, and delete nothing. The write is sent only after that.

- An order that is on its way names the old epoch, so it is void. One that the server has begun holds the tablet's change lock, so it ends first.
- A master that reads the row later finds a higher ticket, and passes the tablet over. Only a caller that is still waiting asks again.
- Every later drop has T + 1 or more, so none is kept out. A tablet that has such a ticket is left as it is, so the call can be repeated.

**Other clients** know nothing of that. So a drop also has a limit (`late.Limit`): its deadline, or a second after its [last renewal](623-b123-a-cancelled-drop-returns-late.md) if that is sooner. The master takes a reading from each server, and gives its order terms that run
out by then. The server checks them after it has stopped the tablet's writes, so a write that is made later comes after the drop. A call whose outcome is unknown sends `call-off-drops` at once, and
returns when that has succeeded or the limit has passed. If the limit passes while the caller is waiting, the master lists what is left, and the client asks again for that. It doubles the limit
if work keeps being cut short. This needs the nodes' counts of elapsed time to keep pace; calling off before a write needs no clock.

**A sender that is killed** cannot wait, and a Bigtable client that cancels does not wait for its gateway. So terms and renewals say when the caller was last known to be waiting (*wanted*), and the master passes that on.
A gateway gives the time before its last answered ping. A server commits a drop only if it was wanted after the tablet's last write. If that is not known yet, the drop waits for a renewal, before the pause.
Meanwhile writes to its own rows are refused, or it could wait for ever. A sender that has died sends no renewal, so its drop runs out.

A client, master or server of 7b6468c or 54a231f has none of this, and writes and drops go on without it.

## Test

`sim.TestBugADropThatWasGivenUpTakesItsClientsNextWrite`, `sim.TestACancelledDropSparesItsClientsNextWritesWhateverFollows` and `sim.TestManyWritersCallOffADropAtOnce`. A planted bug leaves out the new epoch.
For other clients: the first test's last case, `sim.TestACancelledDropTakesNobodysNextWrite`, `sim.TestADropThatRunsOutAtAnyStepTakesNobodysNextWrite`,
`sim.TestADropThatRunsOutInsideAServerTakesNobodysNextWrite` and `sim.TestADropOutlastsItsLimit`.
For a sender that dies: `sim.TestBugAKilledSendersDropTakesAnotherClientsNextWrite`, `sim.TestADropWhoseSenderDiesAtAnyStepTakesNobodysNextWrite`, `sim.TestADropWhoseBigtableCallerHasGoneTakesNobodysNextWrite` and a planted bug.
`sim.TestADistantDropOfBusyRowsEnds` is for progress. The earlier tests now take *wanted* out of their drops, which it would otherwise stop first. No test has older nodes.

## Cost

The protocol has one more call and one more order. After a drop has ended as unknown, that client's first write to each of its tablets waits for a leading master, and the tablet pauses as for a drop.
So do the other entries of its batch, and a batch also waits for the tablets between its rows. A gateway is one client for each token, so this holds for all who share that. Speed: not measured.

Each order of a drop costs one more round trip. A drop that is cancelled, or loses its master or a server, returns up to its limit later. One that outlasts its limit sends each range that is left in a call
of its own. Through a gateway, a drop ends up to 0.5 s before its deadline.

A drop from a tablet that is being written, and every drop through a gateway, waits for a renewal. The first comes after 25 ms, and later ones every 0.1 s at each of two hops. Writes to its rows wait as long, with the writes that share
their calls, and so do other changes of the tablet. If the sender has died, that lasts until the limit. In the simulation a drop of busy rows took 0.18 s, 0.78 s over a link of 0.3 s, and 14 s over one of 1.5 s.

## Second review

A drop that another client still waits for, and that has a lower ticket, is called off too. It is sent again, and is done when it is reported as done (`sim.TestCallingOffADropDoesNotLoseAnotherClientsDrop`).
A doubt holds up no write to a later table of that name (`sim.TestADropInDoubtHoldsUpNoWriteToALaterTableOfThatName`).

Every write compared each of its rows with each range in doubt, and those stay until they are written or dropped again. It now makes a binary search first
(`client.TestAWriteElsewhereIsNotComparedWithEveryDropInDoubt`, which failed without that). Over 1,024 ranges of a table are joined into one, and a new doubt clears out the tables that have had none for an hour (`client.TestDropsInDoubtAreBounded`).

By reading only: a gateway has one client for each token, and a token that may not drop gets no ticket, so it has nothing to call off. A write with another token is thus not held up, and only the limit protects it.
A master of 7b6468c answers *unimplemented* before it looks at the rights. A recovery of the masters raises the generation, so earlier tickets stay valid.

The search among drops in doubt agreed with a plain model in 100,000 random sequences of additions and settlements, with open ends and keys that are prefixes of others.

**The limit** was reviewed later. The case "from another process" fails on the code before it. The limit made a cancelled drop return late, and is now a second ([B123](623-b123-a-cancelled-drop-returns-late.md)).
The planted bug is caught by the test that it now names. The old one lets its order go only after the limit, so it could no longer catch it.

**A first attempt for senders that die.** Drops are rare, and a server has stopped the tablet's writes when it decides. So it can wait for a renewal that was sent after that: a sender that has died sends none.
That was built, and passed `sim.TestBugAKilledSendersDropTakesAnotherClientsNextWrite`. But each pause then lasts until a renewal has come. Writes failed in `sim.TestABurstOfDropsHoldsUpNoReadOrWrite`,
and over a slow link no drop ended (`sim.TestADropEndsThoughItsRenewalsComeLate`), so it was taken out. The fix above waits before the pause, and holds up only the drop's own rows.

**That fix** was attacked later. A sender died at ten moments of a drop, and a write of its row followed, alone or beside a split, a move, a flush or another drop. In these 50 simulated runs the write was never taken.
It waited for up to 1.25 s, and the other change for up to 1.1 s. Writes to another row of the tablet waited for 0.22 s at most. The planted bug is caught.
