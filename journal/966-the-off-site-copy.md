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
