# One MQTT session for a topic

## Problem

A standby was a second session with the same filters. Each session gets its own copy of a message, and MQTT gives a message no identity, so bridges compared contents:
they took turns, noted hashes for each other for 7 days, and kept a history of subscriptions to judge retained messages. About twenty fixes later five bugs were open
([B421](bugs/2421-b421-notes-fill-the-sessions-table.md), [B426](bugs/2426-b426-an-equal-message-is-passed-over.md), [B427](bugs/2427-b427-a-queue-older-than-the-trail.md), [B492](bugs/2492-b492-brokers-go-by-address.md), [B611](bugs/2611-b611-a-first-subscription-that-falls-behind.md)), and each had two histories with the same packets.
Tern made those duplicates itself, with the second session or by asking for retained messages.

## Options

For the duplicates:

| option | result |
| --- | --- |
| More notes and more guesses | B426's entry had shown that no rule is right in both histories. |
| A letter for each message that a standby skips | Tried earlier. It leaks deleted readings in the common case. |
| One session for a topic, and no retained messages | Chosen. A prototype was +90 −830 lines, and passed 26 of 62 tests: 34 needed two sessions or retained messages. Finished, with a standby, it is +548 −1,043. |

For a standby, which must know whether a bridge with its flags is at the same broker. MQTT gives a broker no identity, and to ask for a session is to take it.

| option | why not |
| --- | --- |
| None: a supervisor restarts the bridge | The prototype's. Users have a standby today, and a supervisor does not cover a dead machine. |
| A newcomer with the same flags waits | Gateways that each bridge their own `localhost:1883` have the same flags. The second would wait for ever, and its broker would have no session. |
| The newcomer takes over, and the loser waits | A bridge whose broker restarts while a namesake connects elsewhere takes itself for the loser, and waits for ever. |
| A second, empty session as the broker's fingerprint | A broker that makes the user name the client ID would hand over the real session. Not tried. |
| `--standby`: the user says that the address is one broker's | Chosen. It guesses nothing. |

For which sessions are rivals: equal mappings miss `{device}` beside `{device:text}`, and `fleet/{device}` beside `fleet/{id}`. Any two in one family would refuse a second index.

## Choice

- A session is refused if another name's filters overlap its own, in the same family, under a key of the same shape: the template less its fields' names and all formats but a time's precision.
  That is checked at the start, in the conditional write that claims the session, and at each read of the holder. The loser of a race ends its empty session at the broker.
- A name's entry has only its last bridge's filters, so each bridge's sign of life has them too, by address. Two brokers at one address can still hide a session's filters. That session is then refused when it returns.
- A bridge with `--standby` waits until 12 reads, 0.5 s apart, show no new sign. It counts reads, so an outage of the cluster is no silence. When it is replaced it drops its messages and waits again.
  Safety rests on the fence alone: a needless takeover costs a redelivery.
- The subscription has Retain Handling 2.
- The trail goes by name. A message on it is compared with the table, and becomes a letter if that lacks it. Cells that a later message of the round replaces are not compared, so a draft that is redelivered with its correction leaves none.
- An entry of version 6 keeps its epochs, only so that its trails are still searched.

It costs the retained messages, which users import once, and up to 8,192 needless letters when a bridge whose token may not read loses its connection with acknowledgements under way. To move a filter to another session leaves a gap, unless publishers pause.
`{device}#{time}` and `{site}#{time}` in one family count as rivals, and need a prefix or another family.

## Wrong guesses

- That B421 goes with the notes. The trail alone fills a small table, at 8 bytes a message.
- That a message on the trail with no row may be passed over, since it has its letter. After a restore it may have none.
- That a standby could connect without the cluster's answer, as other bridges do. One that is cut off from the cluster would take the session from its successor again and again.
- By reading: a claim whose call timed out could still land, and the bridge then took its own holder for a successor's. A bridge's holders now share a prefix.

## Tests

`ingest.TestMQTTBridgesAgreeWithAModelThroughRandomFaults` is seeded, and has the real mosquitto. `ingest.TestOfTheTwoSessionsOfAnEarlierVersionOneGoesOnAndLosesNothing` upgrades a cluster of version 6. Version 5 stored no record.
The promise check's two bridges for one table now have `--standby`, where they had `--share`.

Of the cases outside the project, `standby-bridge-puts-back-a-deleted-reading` and the control of `mqtt-twins-fight` need two sessions. `TestBugAStandbyTakesOverAndUndoesNothing` checks the first's delete and correction.

| deleted | in its place |
| --- | --- |
| `TestBugAStandbyThatIsBehindUndoesNothing`, `TestBugANewStandbysFirstMessagesUndoNoCorrection`, `TestBugANewStandbyUndoesADeleteIfItsPeerHasReconnected`, `TestBugAStandbyWritesNoDraftWhoseCorrectionIsLateOrLost` | `TestBugAStandbyTakesOverAndUndoesNothing`, and the random test |
| `TestMQTTBridgesThatShareLoseNothingThroughFaults` | `TestMQTTBridgesThatStandByLoseNothingThroughFaults`: the same load, faults and audit, but only one bridge writes at a time |
| `TestAnMQTTBridgeLeavesNoMessageToAnother`, `TestMQTTSharesWithOneClientIDLoseNothing`, `TestANewStandbyWritesAValueThatReturns`, `TestBugANewStandbyKeepsAMessageThatEqualsTheEndOfABacklog`, `TestBugAStandbyFindsItsNotes`, `TestBugAStandbyThatWasCutOffForTooLongDoesNotWriteItsQueue`, `TestBugAStandbyWhoseNotesHaveExpiredDoesNotWriteItsQueue`, `TestBugAMessageThatIsNotedTwiceLeavesNoLetter`, `TestBugADraftsLetterGoesThoughAThirdMessageFollowsItsCorrection`, `bridge.TestPeersEndOnTheLastMessageAndRepeatOnlyWhatIsDeliveredAgain` | Shares and notes are gone: `TestBugASecondSessionForATopicIsRefused`, `TestOfRivalSessionsThatBeginTogetherOneRuns` |
| `TestBugAStandbyPassesOverANewMessageThatEqualsANotedOne` | those, and `TestBugAMessageOnTheTrailThatTheTableLacksIsKept` |
| `TestBugAStandbyKeepsItsPeerThoughItsNamesakeHasOtherTopics` | `TestBugANamesakesOtherTopicsLetInNoSecondSession` |
| `TestBugAStandbyLosesItsNotesToANamesakeAtTheSameAddress` | `TestBugTwoBrokersAtOneAddressLetNoTwoSessionsWriteATopic` |
| `TestBugNotesForAnAbsentStandbyFillTheTableOfSessions` | `TestBugAFullTableOfSessionsStopsNoBridge` |
| `TestBugAQueueThatIsOlderThanTheTrailUndoesCorrections` | `TestBugAQueueThatIsOlderThanTheTrailUndoesNoCorrection` |
| `TestBugARetainedMessageUndoesNothing`, `TestBugANewSessionPutsBackNoRetainedReadingThatWasDeleted`, `TestBugANewSessionAtANewAddressPutsBackRetainedReadings`, `TestBugNoLaterSubscriptionPutsBackARetainedReading`, `TestBugNoRetainedReadingReturnsWithARespeltKeyOrALostFilter`, `TestBugAWiderFilterPutsNothingBackAfterARestart`, `TestBugAWiderFilterDoesNotLetAReplayPutBackAReading`, `TestBugAReturningBridgesLeftoversPutBackNoReading`, `TestBugAFirstSubscriptionThatFallsBehindPutsBackAReading` | `TestBugNoSubscriptionBringsRetainedMessages` |
| `TestBugBadRetainedMessagesThatComeAgainEndNoBridgeAndChangeNoLetter`, `TestBugARetainedMessageThatCannotBeComparedIsKept` | `TestBugAMessageOnTheTrailThatTheTableLacksIsKept` and `TestBugAnOldQueueChangesNoLetterAndIsKeptIfTheTokenMayNotRead` |
| `TestAFurtherBrokersRetainedMessagesAreWrittenWhileTheNamesakeRuns`, `TestBugAFirstSubscriptionThatIsCutOffStillWritesItsRetainedReadings`, `TestBugANamesakesFiltersHideNoRetainedMessage`, `TestBugNamesakesAtOneAddressDropNoRetainedMessage`, `mqtt.TestOnlyAResentMessagesSubscriptionHasLeftovers` | Nothing: they required that retained messages be written. |
