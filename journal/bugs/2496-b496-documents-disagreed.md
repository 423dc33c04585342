# B496: documents disagreed in 30 places

## How it showed

An independent listing of the promises of 0.1.0 found 30 pairs of passages that contradict each other.

## Cause

A fact stood in several pages, and a change rewrote only one of them.

## Fix

Where the program could keep the stronger statement, it does. Otherwise the row names the open bug, or says why it cannot.

| subject | verdict |
| --- | --- |
| A lone master cannot be recovered from nothing. | It can. Two pages are corrected. |
| Under pushback, a call waits or is refused. | Only a `BulkWriter` waits: a writer that is never refused cannot shed load, and programs rely on the refusal. `doc.go` is corrected. |
| An HTTP body has 1 or 16 MiB. | A write has 16. `limits.md` is corrected. |
| Port 7201 is for metrics, or for rows. | Both. The flag's help and `operations.md` say so. |
| Tables and initial splits have no limit. | Impossible, since etcd has a size. `bigtable.md` gives the limits. |
| A cell goes within a second, or late by each outage. | After all machines were off, expiry must be late, early or wait (K89). `bigtable.md` says so. |
| The latest run had 44 s or 7.5 minutes. | The guarantees quote the later run. |
| A restart takes 60 s or 11 minutes. | Fixed: B276. |
| The latest version is 4 or 5. | Both pages have 6. |
| The changelog has a line on MQTT twice. | It has one, with the warning. |
| The rest are imported, or `--max-bad` stops. | `--max-bad 0` imports the rest. The default guards against a wrong mapping, and `cli.md` now names it. |
| A Parquet export resumes. | Fixed: B495. |
| Status 501, and 9,000 prefixes. | `http.md` has both. |
| A moved folder needs `ForgetDisk`. | It does not. The comment is corrected. |
| `--timestamp` takes a unit. | It does, for `add` too. The help says so. |
| A bridge exits at a size limit. | It does. `ingest.md` says so. |
| One variable is enough for a Bigtable client. | For `tern up`. A cluster from `tern init` must tell its clients from another cluster's (P80). The README says so. |
| Kubernetes restarts a server that exited with 3. | Fixed: `--stay-down-file` (K64). |
| A call with no room waits 0.8 s or 30. | A gateway's write waits longer, as `limits.md` says, since stock clients do not repeat every refused write. P66 is of the other calls. |
| A web page reaches a port with `--insecure`. | It does not: a foreign `Host` or `Origin` got 403 from such a server. P71 has lost its exception. |
| The off-site copy is under 60 s old. | P93 stands. See B514. |
| A deleted row leaves the copy after the history and two days. | Pins and `--daily` exist to keep it longer, and the bucket's versioning is not Tern's. P97 names them. |
| A failed relay costs under a second. | P83 stands. See B193. |
| Clients notice nothing of a SIGTERM. | P45 stands. See K61. |
| An expired cell never returns. | P74 stands, within the guarantees. One case cannot be told from a power cut (K88), and the other is B438. |
| A revoked token stops within 2 s. | Fixed: B260. |
| `--accept-loss` keeps every token. | Impossible where a revocation may have been lost: keeping them would break P70. P57 says so. |
| A call ends when its context does. | P21 stands. See B123. |
| A bridge holds 64 MiB. | That is of messages on their way to the table. A fetch must be held whole to be decompressed, and B267 bounds it. P85 says so. |
| The list has every promise. | It now says that the rest of the manual binds too. |

## Test

None but those of the bugs named. `docs.TestLinksLeadSomewhere` checks the links that replace repeated facts.

## Cost

None in the program. P57, P66, P85 and P97 now state limits that only the manual had.
