# Three limits that stay: idempotency tokens, open instance names, and repairs with no saved copy

## Problem

A review of the open bugs named a fix to try for each of six limits of the core. Three led to fixes: [B1285](bugs/3285-b1285-an-undated-pin-was-trusted.md), [B1286](bugs/3286-b1286-records-were-checked-before-they-were-read.md)
and [B1287](bugs/3287-b1287-an-unsalted-file-with-anothers-bytes.md). The others still hold in today's code. They were judged by reading, and nothing was built.

## Options

| limit | option | finding |
| --- | --- | --- |
| Rest of B475: an addition counts twice behind an HTTP/2 proxy, or when a bare stub repeats it | Take Bigtable's `idempotency` token | It would mend neither case. An addition with a token is refused today, so it is never counted twice. The callers that count twice are those that send none. |
| | Use the token as the attempt's name (`once`) | An owner forgets names when its tablet moves or is recovered, which is when callers retry. To keep them takes a new record in the log and in the files. |
| | Refuse additions that have a proxy's headers | A proxy need not add any, and it would stop programs that work today, such as those whose clients number their attempts. |
| B43: a cluster at another's address takes its Bigtable writes | Restrict the names of `tern up` and of upgraded clusters | The upgrade would shut out every running client, and programs that follow the tutorial would fail. `tern init` restricts already, and `tern up` listens only on loopback. |
| | Take only the names that have been used so far | They are not on record for the tables that belong to no instance, and only those are open to a stray name. Other tables are `NOT_FOUND` under it. |
| Rest of K8: a repair that is given while most storage nodes are down has no saved copy | Wait for the copies | These are the commands that bring the storage nodes back. |
| Rest of K10: servers run on for 5 s after an outside etcd is restored | Check the timeline with each renewal of a lease | The restored etcd has the same timeline and the same lease, so only storage nodes can tell. What servers do meanwhile is guarded where it matters: seals (B404), stamps (B21) and denials (B451, B1286). |

## Choice

None of these. The guarantees keep their lines.

## Wrong guesses

- **That the rest of K10 had no wrong answer left.** B451's check came before the read that it vouched for.
- **That an old pin cannot be checked at all.** It cannot, but the store's times bound what it may need.

Not followed: a node's copy of the tokens, and a gateway's of the instances, are read from etcd with no such check. So for those 5 s they may be the restored ones.
