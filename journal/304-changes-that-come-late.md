# Changes that come late

## Problem

Since [284](284-the-check-at-full-length.md) a call names its table's ID, and so spares a later table. But within one table it could still undo what came after it.
In the simulation we held a drop of a family up for 8 s. Meanwhile the family was dropped, made again and written to, and then the row was gone. So it was with a
rule that had been set and lifted, and a backup that had been given no end got its old one back. All three failed 5 runs of 5.

## Options

- Name the family's birth. That covers drops, but not rules, protection or expiry.
- Name the version of the whole definition, and refuse the call if there is a later one. Honest callers then get in each other's way, unless the client looks again.

## Choice

The second (`onLatest`). The client was reading the definition anyway, for its ID. Each refusal means that another change was made, so some caller always gets on:
`sim.TestChangesMadeAtOnceAreAllMade`. A backup's version now rises with its expiry.

**Drops of rows are left as they are,** and the same experiment does lose a row to one. [The guarantees](../docs/design/guarantees.md#the-promises) say so. A count of drops in etcd would make
every drop of a table conflict with every other. Naming the epoch of the first tablet would stop a call that is late on its way, but not one that waits at the master. Neither was built.

## Wrong guesses

The first test passed with the bug in place: its caller hung up, and the news came right behind the call and cancelled it. It takes a caller whose hanging up is lost, or later still.
