# The check of imports, buckets and revocations

## Problem

The fixes of B376, B352, B453 and B660 to B663 had been tried only by their author. A second person tried to break them on real processes, and read the changed tests.

## Options

### What was tried

| subject | tried | found |
| --- | --- | --- |
| Revocations | A server that is fenced just before; a master that is cut off with a server; a trace of an hour. | All three leaked: B730, B731, B732. |
| Decimal points | 25 files: gzip, UTF-16, bare returns, a title, both other layouts, a dry run, and European files with telephone numbers, ranges, periods, units and bad lines. | B733, which the fix of B661 had brought. |
| InfluxDB | 9 files: defaults for values, tags and keys, an empty table, nanoseconds, quotes, version 1, a key without `_field`. | B734. |
| Separators | 20 pairs of template and name: UUIDs, MAC addresses, negative numbers, topics, dates, `::`, `\x00`, `→`. | No row under another's prefix. |
| Cut exports | A CSV export with line breaks, quotes and bytes, cut at each of its 178 bytes. JSON Lines, at every seventh. | No invented cell. CSV is taken only at a line's end, or as the bare header. |
| SeaweedFS | Ten prefixes with spaces, `+`, `%`, `&` and `ü`, some nested or side by side: writes, reads, listings, deletes, and a folder read as an object. | Nothing wrong. |
| A proxy's page | Six bodies, with `<CreateBucketConfiguration/>` among them, under 200 and 404, for a read and a listing. | All 24 were errors. |

### What is refused, and stays so

- Every template that the manual of 5206ee07 recommends has `#`, and takes UUIDs, MAC addresses, negative numbers and topics. It also allowed `{device}-{time}` with `truck-7`, and binary keys with the separator's byte. Those now need `:text`, by decision.
- `{device}-{time}` with UUIDs and `{device}{time}` with names of one length are harmless, but no single record shows that. `{time}/{device}.json` refuses `a.b`, and `{device}_raw#{time}` refuses `truck_7`, though a scan by the whole suffix would be right. Each message names `:text`.
- A logger's `12.600` is still refused in a file with semicolons, beside only short fractions such as `52.51`, beside a latitude that is in the key, or in a column with a bare `0`. Each message names `--decimal point`.
- The annotations of `influx write`, such as `#datatype measurement,tag,…`, stop an import with a message. They are no export's.
- SeaweedFS lists the folder `a/` out of order beside `a-b/` and `a.b`. Tern refuses such a listing, and its own folders have no such names.

### What is still stored as written

A European file with tabs, coordinates with a point, no decimal comma, and only numbers such as `1.250` or `987-` in a column. It has a logger's bytes ([1140](1140-what-shows-a-decimal-point.md)).

### The changed promises and tests

| what | as strict? |
| --- | --- |
| P70 | It gives up metrics by token in an outage, which was decided. The 2 s were not kept for traces, or after a short lease. Now they are. |
| `TestBugCutOffMasterShowsMetricsToRevokedToken`, `TestBugAStorageNodeThatMissesEtcdShowsItsPagesToARevokedToken` | Yes. The revoked token may get only `tern_healthy`, and the sound one must get exactly that. |
| `TestATokenFollowsItsTablesNameAndNeedsNoMaster` | **No.** An unknown token gets `tern_healthy` too, so it no longer showed that a new connection's token is taken. It now also asks for a page that needs a known token. |
| `TestBugCutOffMasterRefusesASoundAdminToken`, which had not been changed | **No.** It took any 200 for the metrics, which the health alone now gives. It now requires the rest, and that the revoked token gets neither page. |
| B245, B438 | Yes. Each asserts the very outcome that was its expected failure. |
| B352 | Stricter. It has real HTTP, with a length and in chunks, and requires an error at every cut in the last lines. |
| B573 | Stricter. The stall is still an expected failure, and the new test forbids early and returning cells. |
| The deletions of [1141](1141-tests-of-imports-that-were-replaced.md) | Yes. The lists of paths had no subject once every `\x` is refused, which is tested in five forms of file and three fields. The exemptions' test asserted the fault. |

## Choice

The five faults are fixed. Two tests changed with B730 and B731, and need a second reader in turn:

- `TestBugMasterWithNoLeaderRefusesASoundAdminToken` is now `TestAMasterWithNoLeaderGivesASoundAdminTokenOnlyItsHealth`, and requires the opposite of a sound token's profiles.
- `TestWithoutAQuorumEveryNodeGivesATokenOnlyItsHealth` waits 2 s after the freeze, not 6, which is stricter.

## Wrong guesses

That the separators would give way first. The fix that deleted exemptions held, and both fixes that added a rule or a timer did not.
