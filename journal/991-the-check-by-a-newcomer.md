# The check of the code and the manual by a newcomer

A language model that had not seen the project took this test at 8cea31cb, with only the repository. No person has taken it, so the times for a person are the model's guesses.

## Three questions

It first read the README, CONTRIBUTING.md and the architecture. The table counts the files that it opened after those.

| question | answer | files | a person in ten minutes? |
| --- | --- | --- | --- |
| Where does a write become durable? | In `store.appender.acknowledge` on the second storage node, after a sync of the segment or the journal. The server waits in `tabletgroup.awaitDurable`. | 3, one of them by mistake: `files` has an `awaitDurable` too | Yes. The architecture says it in one sentence. To follow all of `appender.go` takes longer. |
| How is a stale server fenced? | `servermgr.fenceAndSeal` marks its incarnation dead in etcd, and `wal.Seal` fences its segments. `store.fences` then refuses its appends, and the confirmations of its reads. | 2, and the glossary | Yes, from the section on fencing. |
| What does a new row filter change? | An `Op`, its check and its step in `model/filter`, a constructor in the root package, and the gateway's translation. | `changes.md`, and 5 of code | Yes, but one step was missing. |

That page called `bounds.go` optional. It is not for a filter that looks at one cell to judge another: unless `narrowChain` stops at it, a later filter's range hides cells from it. The page now has that step. The model wrote no filter.

## Names that had to be decoded

| name | it means | now |
| --- | --- | --- |
| `quiet`, of a log | synced through the node's journal | in the glossary, and on the field |
| journal | that file, and also this folder | in the glossary |
| beat, of a log | a batching interval | in the glossary |
| carry, carried | of log records that a relay brings | in the glossary |
| silence | a fenced server's unheard time | in the glossary |
| `patient` | sent on the beat | `onBeat` |
| `failedBeside` | the error of another sync of the file | `otherSyncError` |
| `arrive` | check the fence, and note the writer | its comment says so |
| `makeDurable` | only asks for the sync | its comment says so |
| `tell`, `retell`, `turn`, `saved` | send the acknowledgement; a lock; synced in the segment's own file | as they were: their comments sufficed |
| `Fate`, `Willing`, `Shuns`, `News` | an incarnation's state; the others were passed over | as they were: they are exported |
| `fold.go` | case folding, and no reduction | as it was |

Incarnation, timeline, witness, vouch, volume and unconfirmed were new too, and the glossary had them.

## Two runbooks

The cluster had nine processes with TLS, on three loopback addresses, and one row. It was set up from `operations.md`, with plain processes in place of systemd's, and a renamed folder in place of a disk.

- **Replacing a disk** worked at the first try. The optional drain is refused in the very cluster that the set-up makes, which the runbook had only implied. It now says so.
- **Renewing a certificate** worked at the first try, and the metric showed the new expiry at once.
