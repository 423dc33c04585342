# The off-site copy ships rows, files and logs

## Problem

The loss of a site lost everything since the last backup that somebody had copied out, through one machine. For 900 TB that would take about 25 days out and 86 in, without tokens or settings.

## Options

These figures are reasoned, for 1.2 million tablets and a recovery point of a minute.

| design | upload, MB/s | verdict |
| --- | --- | --- |
| Files and snapshots of the catalog, with forced flushes | over 250 | 20,000 catalog commits a second, for slices of 1.6 KB. Good for an hour, and not for a minute. |
| Files, changed rows and logs | 240 | Chosen. |
| Replication to a live cluster | 100 | The fastest failover, but 600 more servers, and mistakes replicate. |

A prototype read the storage nodes' folders, and rebuilt 238 points offline after 165 splits, 141 merges, 297 moves and 474 drops. All 2,163 ranges were right, also when
1,777 used a superseded row of the same epoch. With the previous epoch's row, 810 were wrong. Records of two readings took 136 bytes a reading, and 50 under Zstandard.

Within that design:

| question | rejected | chosen |
| --- | --- | --- |
| How does a round reach every key? | `OrderAll`. It reads the catalog, and took 0.3 to 0.5 s for 60,000 small rows, so 5 to 11 s at full size. | Ask every server, and check that the answers cover all keys. |
| Where does the log come from? | A buffer on the write path, which costs every write and needs a bound. | It is read back from the storage nodes. |
| Which files are copied already? | A field in each slice, which changes the rows' format and must be voided after a claim. | The server's memory, and else one request for each file. |
| What if some keys miss a round? | Partial points that fall back on earlier ones. | No point. `--from` takes only complete ones, and the alert fires. |
| How do a pin and a collector meet? | A boundary object. A deposed collector can write an older boundary, or one with other daily points. | The point is its own boundary, and a pin is a copy of it. |
| How does a replay know the old table IDs? | A field in each assignment. | The reader of the copy renames the records. |
| Does it replace `backup copy-out`? | | No. That also writes to a plain folder. |

## Choice

[The design](../docs/design/offsite.md) describes it, and [967](967-record-of-the-off-site-copy.md) has the figures. It has three costs that the rejected options lack:

- One tablet that is not served stops all points.
- After a cold start, each server asks the bucket once for each of its files before the next point. At 32 requests of 30 ms, 140,000 files take over two minutes. This was not measured.
- A collection holds all objects' names in the leader's memory, and reads every row of each daily point. This was not measured at size.

## Wrong guesses

- That a restore is only a clone of rows. A row's drop ticket is of the old cluster, and made the new one's drops pass the tablet over.
- That a table restored without its rules keeps what had not expired at the point. Its replay ran at the present horizon, and so it must have one that stands still.
- That volumes above the bucket's lie in no span of the collector. Without a bucket the last span had no end, and `tern check` waited for ever for such a volume. The test of damaged objects found that.
- That a point taken just after a flush names the new file. It may have the last published row, with more log.
- Two of eight planted bugs went unseen at first. A client outran a small ticket by trying again, and another server uploaded the collected file afresh. Both tests were sharpened.

[A second reader](983-the-check-of-the-offsite-copy.md) then found seven more faults.

## Later details, as of cluster version 7

A new cluster leaves a **pin** in the old copy, and another for each copy of its own that needs the first. It writes nothing else there. An old cluster that wakes goes on with its copy, keeps what the pin needs, and shows it in its status.
After a drill against a live cluster, run `release` on the new cluster, or delete that and run `tern offsite unpin PIN` on the live one.
If the new cluster has begun a copy, both may be refused until you delete that copy's folder.

**If the bucket loses or damages an object.**

The cluster finds that out, logs it as an event, and sends the object again before it takes another point. An earlier point stays broken if only it needed the object.

| when | each server |
| --- | --- |
| every point | sees that 32 of its objects, chosen at random, are there and not cut short. After the first `sync` or collection, it also does so for those that are new to it, such as the files of a tablet that has moved. |
| each collection | does so for all of them, and begins to read them through, those first that have waited longest: 256 MiB at once, and then 256 KiB a second. |
| `tern offsite sync` | reads them all through, at full speed, before the command returns. **That downloads as much as the tables hold.** To know only that a point has been taken, see its time in `tern offsite status`. |

Files that a restored table has yet to fetch are read too. While they cannot be, `sync` fails, though points are still taken.

**Audits.**

A server does not trust its memory of what it has uploaded. Before each part it reads the last byte of a sample of the objects that the part could name (`shipper.auditor`).
`sync` and the collector ask for an **audit**, which does so for all of them, and reads them through. Routine points go on meanwhile.
The collector does not wait for the reading, whose rate is then bounded. `sync` does, at full speed. A file that is uploaded meanwhile counts as read.
Each part says which audit preceded it, and the caller waits for a point whose parts all follow its own. What is missing or damaged is sent again, or no longer named.

**Files of other copies.**

A restored table's rows name the files of its source until they have been fetched, and a point may too, if the source is in the same folder or in one that the cluster was founded from.
In each round the leader reads that source's pin. If it is in another folder, the leader also sees that a **claim** stands beside it, with this copy's URL.
Any other source, or one whose pin has gone, is barred, and its tablets are shipped once they have been fetched.

A pin is deleted only by `offsite.Folder.Unpin`, which first reads the points of every copy that has a claim. So a need outlives the cluster's records, and the cluster.

**A restore.**

The leader pins the point, and gives it a read-only volume (`registry.Source`). It creates each row with that volume in its files' names, and with a sealed writer
that stands for its part's log (`ids.ImportedLog`). `assign` and `replay` then treat it as a dead server's tablet. During the replay its horizon stands still where it was when the round began.
Afterwards `maintenance` copies its slices to the cluster, newest first.

A founding also takes over the point's record of the time, with no machine to vouch for the time since.
