# An upgrade stops the cluster

## Problem

Cluster versions 3 to 6 could run side by side. That took 37 lines that named a version, 14 fallbacks on a missing method, a monitor that
raised the version, and three modes of the judge of time. Each new format needed a gate, and each gate was a state to test. B363, B448 and B543
were all paused masters that led after the version had risen. The next changes alter the protocol, so the cost was about to grow.

## Options

1. **Keep rolling, from version 6 alone.** It deletes the old gates, and adds one for each new format.
2. **Check the version in a handshake.** Old programs send none, so it adds a mechanism and refuses nobody.
3. **Move the refusals that version 3 built against versions 1 and 2.** They exist, are tested, and old programs already know how to show them.
4. **Stored folders as fixtures, in place of old programs.** A folder that is unpacked is a *copy* to the product, so it takes another path than an
   upgrade does. Its time is also more than 180 days old one day, and then needs a person. Not tried.

## Choice

Option 3. Each way in has one refusal:

| way in | refusal |
| --- | --- |
| a call | The frame's version is 7. An earlier caller gets a final goodbye in its own version. An earlier node counts as unreachable. |
| Raft | Members talk under `/tern/7`. |
| a lease | The caller's header must say 7. |
| the records | The write that proposes a timeline raises the version. Earlier nodes must read it before they follow that timeline. |
| a folder | The label has format 3. A node writes it only once no earlier node answers. |
| a copy of a backup | Format 2. Format 1's readers would pass over the Kafka offsets. |
| an off-site copy | Version byte 2. Earlier readers would pass over the sections' salts. |

The frame's version is 7 and not 3, since 3 is one bit from both 1 and 2. A flipped bit in a reply would have passed for "refused, and not applied".

With an outside etcd the master no longer probes the earlier nodes. It waits until none has a lease, which also covers one that it cannot reach. After a
crash that costs a lease's time. An embedded etcd was stopped with the masters, so its leases say nothing, and there the probes stay.

The key `elected-later` is no longer written: every rise now comes with a new timeline.

The judge keeps one rule for old records: if the record lacks `VouchedFrom` and a server was silent, the first step is a silence.

CI builds one program for each of the six versions. It no longer builds 7b6468c, a second program of version 2.

### Tests

| deleted | why, or what replaced it |
| --- | --- |
| `TestVersion3RollsToThisProgramUnderLoad`, `TestVersion4RollsToThisProgramWhileCellsExpire`, `TestVersion5RollsToThisProgramWhileCellsExpire`, `TestLogsThatACrashOfVersion3LeftUnsealedAreRecovered` | `TestUpgradeAfterACrashOfVersion3` to `6`, `TestUpgradeAfterAStopOfVersion6`, `TestUpgradeInTheMiddleOfARollFromVersion3` to `5` |
| `TestAStorageNodeOfVersion3ThatSleptThroughTheRollKeepsSoundCopies` | `TestNodesThatSleptThroughAnUpgradeFrom5206ee07` |
| `TestBugTheVersionRisesBesideAPausedMasterOfVersion3`, `TestBugALongPausedMasterOfVersion3LeadsAfterTheUpgrade`, `TestBugOnlyADirectRiseBarsEarlierMasters` | `TestAnUpgradeWithAnOutsideEtcdFrom7329fbd1` and `TestAnUpgradeWithAnOutsideEtcdFrom5206ee07`, which wake a frozen master |
| `TestTheOldRollingStepsFrom7b6468c`, `TestNodesThatSleptThroughAnUpgradeFrom7b6468c`, `TestAnUpgradeWithAnOutsideEtcdFrom7b6468c`, `TestUpgradeAfterACrashOf7b6468c`, `TestUpgradeOfAFleetFrom7b6468c`, `TestUpgradeWithABucketFrom7b6468c`, `TestUpgradeKilledAtEveryStepFrom7b6468c`, `TestUpgradeOfTernUpFrom7b6468c` | The same with 5206ee07. 54a231f has the folders without places, and 82e4e8d6 the formats of version 2. |
| `TestTheNextVersionRollsIn`, `TestWhichNodesHoldTheVersionBack`, `TestAReductionNamesAServerThatIsTooOldForIt`, `TestRenamedFieldsKeepTheirKeysOnTheWire`, `TestBlocksKeepTheirFirstFormatWhileAnEarlierNodeMayReadThem`, `TestBugNoProtectionIsConfirmedThatAnEarlierNodeWouldIgnore`, `TestBugATokenThatMayOnlyWriteDeletesInAClusterOfVersion5`, the promise check's `-from` | No mixed cluster exists. |
| `TestALongPauseIsASilenceInVersion4`, `TestADeathBetweenTwoReadingsDelaysNoExpiry`, `TestAFollowerTellsOfTimeThatItMissed` | They tested the judge's modes of versions 3 and 4. `TestADeathDelaysCellsByTheTimeFromTheLastWordToTheLastWrite` has today's rule. |

## Wrong guesses

I took the judge's unit tests for tests of today's rules. Most ran in the mode of version 3, which was the rig's default. Two of them expected a silence
where today's judge records a pause. They now expect the pause, in the same cases.
