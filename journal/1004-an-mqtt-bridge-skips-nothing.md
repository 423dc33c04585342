# An MQTT bridge skips nothing

## Problem

A bridge with `--share` acknowledged the other shares' messages without writing them. That lost messages in four ways: [B179](bugs/679-b179-mqtt-shares-with-one-client-id-lose-messages.md),
[B180](bugs/680-b180-mqtt-shares-with-different-mappings-lose-messages.md), [B185](bugs/685-b185-mqtt-shares-that-disagree-lose-messages.md) and [B191](bugs/691-b191-an-mqtt-share-at-a-broker-without-sessions.md).
After four fixes, a share still took its own session as proof that the broker had the others. It is none if the share has made that session anew and restarted, or if the broker has loaded an old copy.

## Options

| option | why not |
| --- | --- |
| Record in the group's row that sessions were lost, until every share has connected again | With an old copy, the share finds its session and sees no loss to record. |
| Exchange a token through the broker on each connection, and skip only after it | It needs the right to publish. And the other session can still be removed, expire, or overflow its queue. |
| Skip a message only once its row is read back from the table | It is safe, but trades a write for a read and a wait. Not measured. |
| Write every message | Chosen. |

Skipping gained little. The broker sent every message to each share, and each decoded them all. [One bridge](861-a-bridge-acknowledges-last.md) drains a backlog at 249,000 to 285,000 a second, and mosquitto passes on about 45,000.

## Choice

A bridge acknowledges only what it has itself written or set aside. The plan, its table, the making of others' sessions, the roll call and its metric are deleted. Work is divided by filters.

| event | result |
| --- | --- |
| The broker restarts with its sessions, or a bridge restarts | What was not acknowledged comes again. |
| The broker restarts with none, or with an old copy | Each message that reaches any session is written. What the broker itself dropped is gone, as with one bridge. |
| Filters, mappings or the number of bridges change | No bridge depends on another's flags. |

No state passes from one event to the next, so their order does not matter.

`--share` stays as a deprecated flag that only names the session. Brokers hold unwritten messages under those names, and a user who had to drop the flag would strand them.

The cost is that N bridges with one filter write each row N times. One that is behind can put back a deleted reading, or a corrected one until it reaches the correction. A standby always could.

## Tests

`ingest.TestAnMQTTBridgeLeavesNoMessageToAnother` runs mosquitto with no sessions, and with an old copy. Before the change, each case stored 21 of 40 confirmed messages. The fault tests are unchanged.

| deleted | in its place |
| --- | --- |
| `TestAnMQTTShareSkipsNothingAtABrokerThatLackedItsSession`, `TestTheMessagesOfAnMQTTShareThatHasNeverRunWaitForIt` | the new test, in which one share writes all while the other has no session |
| `TestMQTTSharesWithDifferentMappingsLoseNothing`, `TestAnMQTTShareWithAnotherPlanIsRefused` | `TestMQTTBridgesNeedNotAgree`: there is no plan, and each mapping gives its own row |
| `TestOneShareWritesAllOfATopicWhateverTheMappings` | nothing: topics are no longer hashed |

## Wrong guesses

That a bridge can learn from MQTT what another session holds.
