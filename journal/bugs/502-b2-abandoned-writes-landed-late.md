# B2: A write that had been given up landed after its repeat, and undid later writes

## How it showed

A delete timed out. The client repeated it and wrote the row anew. Then the first delete arrived, and the row was gone. With `AtLeastOnce`, and so in `tern import`, no error was ever shown.
Over TCP the kernel went on sending the request after the process had exited.

## Cause

Nothing called an abandoned attempt off. Its connection was closed with a FIN, and its timeout counted from its arrival.

## Fix

Package `late`. A client asks each node for a reading: a random number for its process, the time since that began, and how often tablets have come to it. Each attempt carries
[terms](../../docs/formats/protocol.md#terms) made from one, and the server checks them under the commit lock. A refusal is retryable, so only a sender that is still waiting gets a change applied.

**Why a client's attempt A never lands after its later acknowledged write B to the row.** A was sent to process P, with a reading taken before it was given up. If A was committed before B, it is before B. Otherwise:

1. B was applied by P. It was made after A was given up, so it called A off, unless P had acknowledged an earlier call that did, or had been seen to pass A's time. P notes a name before it commits B, and
   forgets it only once its own clock has passed A's time, after which it refuses A anyway. A clock that stops makes it remember for longer. If it has no room, it refuses B.
2. B was applied by another process. For P to apply A the tablet must come to P after B, by a move or a recovery, and so after A's reading. P refuses A for that tablet. Splits and merges keep the latest arrival.
3. A reaches another process at P's address. That has another random number.

None of these compares two clocks. A drop of rows counts as an arrival, so B may be a drop too.

**Other clients.** A second run of `tern`, or another gateway, knows nothing of A. So A also runs out, by P's clock, at its deadline or after a second. The reading was taken before it came, so the client's
estimate of P's clock is never ahead, as long as that clock loses under 0.1%. A call whose connection breaks waits for A to run out before it returns. One that is cancelled cannot wait.

A client's abandoned connection is also closed with a reset, which helps with older servers.

## Options

- **A floor for each client,** below which all its attempts are refused. A gateway is one client, so one caller's timeout would refuse all the others' writes in flight.
- **Refusing a write whose row has been written since its reading.** That needs no clock even between processes. But it costs a look-up for every row, and writers to a hot row would refuse one another.
- **Tracing the abandoned call** before the next write. That waits for a server that may be dead, while the tablet is served elsewhere.

## Test

`sim.TestBugALateDeleteTakesARowWrittenAfterItsRepeat`, `sim.TestBugAResentWriteIsUndoneByItsFirstCopy`, `transfer.TestBugImportsLateCopyUndoesALaterLine` and `bugs.TestBugScriptLateDelete`.
`internal/sim/late_test.go` has moves, a recovery, other clients and a slow link, and each check of the guard has a planted bug.

The tests of tickets, IDs and versions now send their late calls without terms, which would otherwise refuse them first.

## Cost

The protocol has one more call and a field of about 35 bytes; older nodes and clients work as before, unprotected. A client makes one more round trip to each server every 30 s. Its first write to a tablet
that has just arrived is refused, and sent again at once. So is a write or conditional write that takes over a second to reach the log, which is then given more time. A call whose connection breaks, as when its
server is killed, ends as unknown up to a second later. Speed: not measured.

## Second review

`late-delete.sh` loses the row with 7b6468c, and keeps it now. The tests of tickets, IDs and versions are as strict as they were: with terms, their late calls would never reach what they test.
By reading, a plain write is checked once for each call, with no lock or allocation for a row, and no refusal follows a commit.

The fix had a bug of its own. Every drop made all earlier readings void for its tablet, so a burst of drops kept out any writer whose round trip was longer than the gap between two, whatever its rows
(`sim.TestABurstOfDropsKeepsOutNoDistantWriterOfOtherRows`). For its first 2 s a drop now counts as an arrival only for its own rows, which costs a comparison for each cell and recent drop.
`sim.TestACancelledWriteNeverBringsBackARowWhateverFollowsTheDrop` shows that this lets nothing through.

What is left is [B111](611-b111-a-drop-that-was-given-up-takes-a-later-write.md) and [B112](612-b112-a-cancelled-write-lands-over-another-clients.md).
