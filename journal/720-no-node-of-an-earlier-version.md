# 720: No node of an earlier version runs beside this one

## Problem

B21, B114 and parts of B8, B11, B40 and B44 needed a node of an earlier program in the cluster. Each fix for them added a fallback,
and none ended them: an old program cannot be taught a new check. 7b6468c and 82e4e8d6 both report cluster version 2, so a node could
not even tell which checks its peer had.

## Options

| option | outcome |
| --- | --- |
| Keep rolling from all three | Six bugs stay open, and every new format needs a gate and a second path. |
| Roll from 82e4e8d6 only | The old clock protocol, witness protocol and instance handling would all have to stay beside the new ones. |
| Stop every node once | One outage of about the length of a restart. |

## Choice

Stop every node once. The cluster's version becomes 3 (`registry.Oldest`), in the same write as the timeline that a master proposes when it starts.
Later versions roll as before (`master/upgrade`).

Deleted: `etcd/absent.go` and `etcd/agreement.go` (492 lines), `registry.VoteCounter`, `Voter.RunsOldVersion`, `Store.Votes`, `Reading.Confirms`,
`Contents.KeepPlain`, `Contents.CutOut`, `Order.AllReadDrops`, and the fallbacks on `errs.Unimplemented`. Every decoder of stored data stays.

### Tests that went with their subject

| test | why |
| --- | --- |
| `TestUpgradeMachineByMachine`, `TestUpgradeKeepsDroppedRowsDropped`, `TestUpgradeRefusesDropsThatCouldTakeLaterWrites`, `TestUpgradeOfTheServersFirst`, `TestUpgradeLetsAnOldServerReplayANewServersLog`, `TestUpgradeOfTwoSavingNodesLetsDeletesGoOn`, `TestRollingUpgradeDoesNotStopCollectionInTheBucket`, `TestBugAcceptLossWhileTheSavingNodesAreOfAnEarlierVersion`, `TestBugVoteThatOnlyOldMastersCouldCount`, `TestBugVoteThatAMasterOnANewDiskDoesNotCount` | They ran old and new nodes in one cluster. |
| `TestUpgradeEndsWithTheLastNode`, `TestUpgradeWhileAnOldServerIsPaused` | They rolled from version 1 to 2. |
| `TestBugServersOfAnEarlierVersionApplyWritesThatWereGivenUp` (B40), `TestBugManyWritersOfAnEarlierVersionHideALostStamp`, `TestBugAnEarlierVersionChecksForNoNode` (B21), `TestBugAMemberOfAnEarlierVersionWakesDuringAStart` (B114) | Expected failures that needed an old node. |
| `TestBugAMemberAnswersAcrossAForkFromAnEarlierVersion`, `TestMembersOfAnEarlierVersionWithOneHistoryAgree`, `TestBugOldMembersOfAnEarlierVersionUseATermAgain`, `TestAnAbsentMemberWithOneHistoryIsAdmitted`, `TestBugAWatchCrossesAForkFromAnEarlierVersion`, `TestBugAMemberWhoseStreamsKeepBreakingSilencesTheOthers`, `TestASnapshotEndsStreamsOfWatches` | They tested `absent.go` and `agreement.go`. Every test of forks among current members stays. |
| `TestAnOlderNodeIsSentChangesUntilItIsUpgraded`, `TestTheVersionOfANodeIsNeverRemembered`, `TestAnAttemptAtAnOlderNodeIsWaitedOutInFull`, and two cases of `TestTally` | Every node has a guard, confirms attempts, and votes. |

## Wrong guesses

That each gap between an old and a new node could be closed from the new side. B114 took three rounds and 500 lines, and stayed open.
