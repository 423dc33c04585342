# The check of the time's copies, the MQTT shares and the journal's replay

By someone who wrote none of them. What names no test was only read.

## Broken

- The copies of the time ([920](920-storage-nodes-keep-a-copy-of-the-time.md)): [B190](bugs/690-b190-holes-in-the-copies-of-the-time.md), fixed.
- B174's fix: [B192](bugs/692-b192-a-server-fenced-before-the-outage-is-counted.md), fixed.
- The shares' plan: [B191](bugs/691-b191-an-mqtt-share-at-a-broker-without-sessions.md), fixed.
- The limits of [921](921-a-pause-that-nobody-hears-of.md). Its first two executions cannot be told apart, but they show only that P35 or P37 must yield, and Tern chooses to be prompt. The cases beyond them are [B188](bugs/688-b188-a-short-pause-shortens-a-life.md).
  Its second pair holds too, but the cell is also lost if the storage nodes were not paused: [B189](bugs/689-b189-trust-in-ntp-excuses-a-late-write.md). Both are open.

## Held

- **A stray or old storage folder.** Another cluster's node casts no vote, a copy of another timeline is ignored, and an older one moves nothing.
- **The roll from version 3.** No copy is sent before `StrictFrom` is set, and one with another `StrictFrom` is ignored.
- **False alarms.** The wait for a copy, of 1 s at most, is within a server's 3 s for a publication. `MayBeLate` can only make a read wait, for 10 s at most.
- **Shares** that spell one broker's address differently make the sessions twice. That can stop a running bridge, and loses nothing.
- **The replay** ([B184](bugs/684-b184-gaps-in-the-replay-of-a-journal.md)). Commits take turns, so a power cut tears only one of a journal's files. Reads, mends, fences and tails all allow for a pending replay.
- **Changed tests.** Those of 920 are as strict, as are the helpers and the one type of process in [973](973-the-fields-words.md). The median in `e2e.liveHeap` leaves every limit as it was.
  `registry.unguarded` answers as a registry with no follower did.
- **The renaming.** Every exported or embedded field and every tag was listed before and after by a parser. Each renamed field has its old key, a number, a place in an array, or is not encoded. Nothing uses gob.
  A later commit changed one key on purpose, in the console's own data: `heirs` is now `workers`.

## Left

- The oracle of expiry never turns trust in NTP on, and three of these faults need that.
- A copy has every step, and steps are never dropped. Thousands of them would make each copy and each vote large. That was not measured.
- `MayBeLate` ends after 10 s even if no master leads. Cells can then be late by the time for which etcd had no quorum.
- A journal from before B184 that a power cut tore in its first two commits has no whole mark, and counts as a loss on that node. No release wrote one.
