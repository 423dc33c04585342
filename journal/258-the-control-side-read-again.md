# The control side, read again

## Problem

Before the release we read the master and all round it as a newcomer would, following a split, a move and a recovery.

`master` was one package of 3,473 lines in 18 files, and nearly every function was a method of one type, `leader`, with 23 fields. The collector
could reach the balancer's list of resting tablets, and nothing said that it did not. A move went through three files, one of them named for
assignment. `node`, which only assembles a process, also held a protocol (the witnesses) and the guard of the HTTP pages.

The reading found two bugs. We made each happen in a test before fixing it.

- **A deposed master could destroy a table.** To drop one, it wrote the stage Dropping and then read the record again, by name, for its revision.
  If it stalled between the two while its successor finished the drop and a client made the table anew, it went on with the new table's ID.
  The term guards writes to etcd, but not orders to servers. `sim.TestADeposedMastersDropSparesTheNextTableOfThatName` lost the table in three runs of three.
- **A wiped master could fail to rejoin.** A retry had been added for a peer that lags, and never seen to work. `etcd.TestAWipedMemberRejoinsPeersThatLag`
  puts a proxy before each peer, which gives old lists of members for half a second. With a list that lacked the addition, the retry worked. With one
  that lacked the removal too, etcd saw nothing wrong, took up its removed identity, and was thrown out: three runs of three.

## Options

For the drop: compare the IDs after reading again; have servers check the master's term; or not read again. The first leaves the trap for the next
caller, and a restore had it too. The second changes the protocol.

For the rejoin: retry on more of etcd's error texts, or ask the peers first.

For the master: more files in one package; packages that know each other through interfaces; or packages that each take those below them as plain
values. The calls already went one way, but for the roster's "there may be orphans", so interfaces would have bought nothing.

## Choice

`PutTable` returns the record that it wrote, and nobody reads one again. A member that rejoins waits until its peers list its new identity, for
5 s at most, and the retry is gone.

The master is eight packages under a small one ([the list](../docs/design/architecture.md#the-master)). The call that went upwards is now a `wake.Broadcast`.
Lists of tables and the row at a key moved down to `registry` and `catalog`. The keeper fills in the status itself, and lost four types that were
only copied into others. `node/pages` and `node/witness` are apart.

| lines, without tests | before | after |
| --- | --- | --- |
| `master` with all inside it | 3,473 | 3,642 |
| its largest package | 3,473 | 677 |
| `node`, less the packages inside it | 1,017 | 680 |
| the control side: 17 packages, with all inside them | 12,375 | 12,596 |

The last line includes a few fixes made by others meanwhile.

Left as they were:

- The roster polls each server, and `watch` takes its pulse. They stay two, so that nothing which is only for show can delay the news of a death.
- `balancer.balance` still mixes its pauses with its choices, and `assign.bequeath` its arithmetic with its calls.
- The leader's copy of the settings could differ from etcd's. That has been mended since ([060](060-bugs-found-by-fault-tests.md)).
- A member that crashed twice within one rejoin could be left with no data and none aside. That has been mended too.

## Wrong guesses

We expected fewer lines. The cut alone added 220: 84 of package comments and imports, and most of the rest constructors and the comments that exported
names need. `deadcode` found nothing in these packages, and the search for copies nothing worth sharing. There is less to know at once, not less to read.

We doubted that the retry worked at all. It did, for the one case that it had been written for.
