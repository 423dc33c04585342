# The check of witnesses and former members

## Problem

[1150](1150-no-folder-confirms-itself.md) to [1153](1153-no-wait-for-every-machine.md) touch the proof that an acknowledged write survives. Someone who wrote none of them read them against [the log's format](../docs/formats/log.md), and tried to break them.

## Found

|bug|what|came with|
|---|---|---|
|B770|After a rollout to wrong folders was undone, tablets waited for a witness's wrong folder.|B671's fix|
|B771|An old copy of a witness's folder was believed, and an acknowledged write was missing.|older|
|B772|Former members that booted once without their disks were no longer read from.|B614's fix|
|B773|A roll did not wait for a node with damaged notes to remember it.|B670's fix|
|B774|A witness could forget the disk that a recovery asks for.|B671's fix|

## Options

For B770:

1. Believe a witness that is back on its own disk. Then a witness that has lost notes counts as having had none, which is B215.
2. Have each record noted both by the unconfirmed witness and by etcd or the masters, and let the seal use either. That is the strongest, but doubles the rules of the writer and of the seal.
3. Name no unconfirmed witness beside an unconfirmed holder.

## Choice

The third. One wait remains that the code before B671 did not have: a holder stays away at a power cut, and the witness goes back to its own disk at that same restart. The status names the witness, and its other folder or `tern forget-store` ends the wait.

## Tried, and sound

- A witness whose named folder is out of sight: back on its own disk, or on an empty one. The seal waits, and goes on once the folder is back.
- Three power cuts during the repair of notes on two storage nodes and a master, under writes: ten seeds.
- Notes that stay damaged for twenty minutes. The logs rolled every 30 s, and the cluster had seven segments throughout.
- Random drains, cancelled drains and outages while nothing is copied: eight seeds. Rows stayed readable, and every list emptied afterwards. A list has no name twice, so it is bounded by the number of nodes.
- B464 and B465 when the machine returns after three more power cuts, and when it first boots without its disk and a person confirms that folder. The write was kept and reported. Only the first is now a case of their tests.
- Real processes under load, with damaged notes and then two wrong folders of four: `accidents.TestFaultsOfWitnessesUnderLoadNeedNobody`.
- The four older scripts that used `--replaceable-disks`, on real processes. Three ran `tern check --wait && tern forget-disk` in its place, and the rollout ran without it. None lost a row. In the project they are the tests of B199, B200, B201 and B213.
- By reading only: a segment of an earlier version has no `WitnessFolders`, and takes the same branches of the seal as before. Only `tern forget-disk` confirms a folder.

Not tried: damaged notes in a full cluster, and a cluster time that is judged while two destroyed nodes stay in one volume's list.

## The changed tests

Each is as strict as its subject allows.

- The tests of B199 to B201 ask of `tern check` what they asked of the flag.
- `TestTwoStandInsTakeNothingUntilTheyAreRefilled` still requires that nothing is taken before the refill, and that all rows are there. It no longer requires writes without a person, which only the flag gave.
- The deleted cases tested the flag alone. One required that B330's wait be skipped.
- The tests of B464, B465, B604 and B614 excused a known bug, and now assert an outcome.
- P47 is narrower by just the case of 1153, and gains the promise to keep and report.

## Wrong guesses

- That idle logs would pile up empty segments while they roll for damaged notes. They are trimmed.
- That writes stop while a roll waits for its stand-ins, as the first test of B773 required. They go on while the old segment has witnesses, so the test looks at the writer's fate.
- That a second `blackout` after B464 showed a fault. The simulation had put etcd back on its first folder, and the masters rightly refused.
- That rows can be recovered while all repairs are blocked. A seal uses the same call.
