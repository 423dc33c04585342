# A replica with gaps refuses reads

## Problem

The fixes of [B1015](bugs/3015-b1015-a-longer-age-limit-lost-cells-at-a-replica.md) and [B1017](bugs/3017-b1017-a-replica-applied-a-large-write-in-parts.md) left wrong answers. Each was shown in the simulation first:

- After a longer age limit, a token from the source was consistent while the replica lacked the saved cell.
- A promotion printed a time after that alteration, and no warning, though the table had the old limit and lacked the cell. The time moved with the stream, and an alteration is not in the stream.
- One write of 39,321 totals to a row with a key of 4 KiB was applied in two parts. With the follower killed between them, the replica showed 32,579.
- The cells that were copied again could destroy a live one: [B1060](bugs/3060-b1060-a-cell-that-was-copied-early-pushed-a-version-out.md).

## Options

None was timed.

**Cells that a longer limit saves.**

| | |
| --- | --- |
| Hold the replica's expiry at the source's time. | It is the only exact way. It takes a commit of every tablet's row every few seconds, and a change to how tablets tell the time. |
| Hold it in coarse steps. | The replica then keeps, under the longer limit, cells that the source had expired. |
| Have the alteration wait for every replica. | A lost second site would stop it. And a replica that lengthens first keeps too much. |
| Seed again. | The standby could not be promoted for as long as a whole copy takes. |
| Refuse reads from when the follower hears of it until the cells are copied (chosen). | It is one more bit in the tablet's row. The table can still be promoted. |

**Copying them without harm.**

| | |
| --- | --- |
| Count no versions meanwhile, as seeding does. | It rewrites every tablet twice, and must begin again if the limit of versions changes. |
| Replace the whole column by the source's. | Older changes are then applied over a later state, and "put 7, delete 7" pushes a version out. |
| Repeat a leg if the stream has deleted a version meanwhile. | Under steady deletes it never ends. |
| Hold the leg until the stream has passed it, less what the stream touches (chosen). | What is left was at the source all along. It stores nothing new, and a crash repeats one leg. |

**A row in parts.** A higher limit for followers only moves the edge, since a frame has 320 MiB and totals double. Parts that end where the source's writes did cannot be repeated without going back, and one write can be too large alone.
So it is a second kind of gap, for one window (chosen).

## Choice

A replica's definition has gaps. Tablets refuse reads while it has any, and a promotion names them. Tokens and the time of a promotion go by a new stamp, which moves only while the replica has the source's latest version and lacks no cell.
So during a long copy the lag grows, and its alert fires.

What remains:

- A replica that has not heard of a longer limit expires by the old one, as its source would have without the change. Those cells come back. If it is promoted first they are lost, with all else after the time that it prints.
- A row in parts can be taken half by an off-site point, by a backup that had already begun, or by a replica of the replica. That was read, and not tried.

## Tests

`test/sim/replica_gaps_test.go`. The first test kills the follower before each checkpoint in turn.

## Wrong guesses

- That a cell which comes early is a passing flaw, which later windows mend. It was a loss for good.
- That a token may be consistent once the master has stored the end of the gap. The tablets hear a moment later, and refused the read that followed. The test of B1015 found that, and a token now waits for them.
- That a polling reader would see the half row. It did not, even every millisecond; a kill between the parts did.
