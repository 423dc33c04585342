# The check of one MQTT session, of salts and of moved cuts

## Problem

Someone who wrote none of [1120](1120-one-mqtt-session-for-a-topic.md), [1121](1121-stamps-show-a-broker-that-has-gone-back.md) and [1180](1180-a-salt-a-file-for-each-table-and-no-marks.md) was to break them on real processes,
and to read their changed tests. All times are from single runs on a crowded machine.

## Options

### MQTT

A publisher that waits for no answer sent mosquitto 2.0.11 4,000 messages a second, with three values for each reading. After each fault the table was compared with what it had shown before, and some rows were deleted.

| tried | result |
| --- | --- |
| Two bridges with `--standby`: kills, freezes of up to 9 s, resets, restarts of the broker, paused servers | 360,000 messages, no wrong value and no letter. A takeover took 5.4 to 6.1 s. |
| The same with a token that may only write | 16,253 needless letters: [B722](bugs/2722-b722-a-lost-connection-leaves-letters.md). With the fix, a run twice as long left 181. |
| A broker that saves a backlog under load, and is killed later | No correction was undone. Each kill left about 3,500 letters, as many as the old queue had readings with a later correction. |
| Such a kill, and then the bridge's | In one run of four, one deleted row returned. It had been deleted about a second after it was written. See below. |
| A failover from an off-site copy, with the old site's two bridges left running | The default name was refused, with the right advice. With `--client-id`, all that the old site had not acknowledged arrived, and a deleted row stayed deleted. |
| `{@topic}` beside `fleet/{device}` | [B721](bugs/2721-b721-a-key-that-spells-the-topic-out.md) |
| An upgrader with a lagging session | [B723](bugs/2723-b723-a-standby-names-the-wrong-session-to-retire.md). One who keeps that session all the same still replays its queue. |

The row that returned fits the stated limit, of a bridge that is killed between a round's rows and its trail. That run had no trace of its packets, and three traced runs did not repeat it, so this is not proved.
The window is wider than it sounds. One acknowledgement made this mosquitto send a whole window more, so a round can have 32,768 messages, and the old ones among them are compared before the trail is written.

No legitimate backlog became letters. By reading, that takes a broker that lets new messages overtake a backlog of over 40 minutes. Also by reading, the trail's rows go by each bridge's own clock.
If a standby's is minutes behind, the search may miss the part of an old queue that it settled. Neither was tried.

### Files and cuts

| tried | result |
| --- | --- |
| 17,000 tablets, with 126 or 666 emptied across the catalog's two cuts, and compacted. Meanwhile writes, scans both ways, drops, backups, listings and checks. All masters were killed in one run, and six servers in turn in the other. | Every emptied tablet went, in about a minute. No answer was wrong, no check found a problem, and six restored backups were whole. |
| 600 tables on one server, with 1,000 writes a second, beside 5206ee07 | A drain took 6.1 s in both, and held no write up for 30 ms. A recovery took 3.1 s against 1.6, and 3.0 against 2.0 with a frozen storage node. There were 2,208 files against 631. |
| `tern inspect` | It passed 64 old and 64 new files, and failed each of 103 with one changed bit. |
| A bucket's file with another's bytes, of the same layout | A read, a copy-out and `tern check` call it damaged. `tern status` just afterwards said that nothing needs a person. |
| Each file of a copied-out backup with another backup's bytes | `copy-in` refuses each. |
| A pin with another point's bytes | The collector deleted what the pin kept: [B720](bugs/2720-b720-a-collector-trusts-an-overwritten-pin.md). |

### The changed tests

| test | finding |
| --- | --- |
| The deleted tests of 1120 | Each is named there, and its subject is gone or has the test that is named. A retained message in an old queue is covered by the upgrade's test. |
| `TestMQTTBridgesThatStandByLoseNothingThroughFaults` | Weaker than the ordeal that it replaced. Its orderly stop could hit the standby, and that bridge did not return. Each fault now hits the holder. |
| `TestASessionThatBeginsAnewPassesOverNothing` | As strict. It has one name, which is now the harder case, since the trail goes by name. |
| The promise check's pair of bridges | The same load, kills and audit. It was read, and not run. |
| P85 | It named the repeat of a last round only for Kafka, though MQTT has it too. It now names both, and B722's duplicates. |
| The tests of cuts that 1180 replaced | As strict, for the new rule. |
| `TestBugACompactionLeavesDeletedBytesInASharedFile` | It had no shared file left, and passed with the collector's purge turned off. It now shares one with a restored table, and is in the list of mutants. Its case "backed up" is `TestBugAnotherTablesBackupKeepsDeletedBytes`. |

## Choice

The four bugs are fixed. A lagging session of version 6 gets no guard. To set aside all that it has queued would also set aside all that was published during the upgrade, and its notes cannot be read without the code that 1120 deleted.

## Wrong guesses

- That a server's cache of locations would be stale once a cut of the catalog is removed. A merged tablet takes the later arrival of the two, which empties it.
- That a backup would copy a row twice across a removed cut. It cuts each row down to its part.
- That B722's duplicates could be left out wherever they come. That would have let a draft outlast its correction.
