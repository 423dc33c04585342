# A stream's reader goes by windows, and keeps one small bookmark

## Problem

A stream has up to 256 partitions, and they change from one generation to the next. A reader needs one resumable bookmark, each row's changes in order, and 500,000 readings a second within 2 s.

## Options

| question | taken | not taken, and why |
| --- | --- | --- |
| The order of reading | One window of batches in all partitions, as a single scan of many ranges, and then the next. | A reader and a position for each partition. The bookmark would have 256 parts, and each new generation would need the rule that a child waits for its parents. Google's API will need that, and can have it from the same keys. |
| The unit of a bookmark | A page of about 64 KiB, which ends where a batch's pieces in one partition do. | Each change. It needs an index in the piece and a bookmark made for every row, and a change that spans pieces could be cut. |
| The size of a window | It doubles or halves towards 32 MiB. | A whole generation, in which one device would be three hours ahead of another. Or one second, which takes 86,400 scans for a quiet day. |
| "Until now" | The highest counter that any log tells of in a new round. | The time of day, or the round's own stamp. A server's counter can be above both. |
| Cores | Pages are decoded, and then formatted, eight at a time. | One goroutine. At 1.2 to 1.4 µs a reading it would keep up, but take 0.7 s for each second's window, and so miss the 2 s. That is reckoned from the figures below, and was not run. |
| An empty bookmark file | Refused. | Taken as new. It may have been cut short, and the reader would skip in silence whatever has expired since. |
| Saving the bookmark | On a goroutine, after the output is synced if that is a file. | After each page, which is a sync for every few thousand readings. |

## Choice

Windows and pages. `tern up` with three servers, a writer and `tern tail --json` into a pipe shared six cores. The table had 48 tablets, and took 500,000 readings a second for 15 s. Each row is one run.

| reading | line | acknowledged to printed: median, p99, worst | `tern tail`'s CPU | a backlog is printed at |
| --- | --- | --- | --- | --- |
| one binary cell of 64 bytes | 424 bytes | 0.78, 1.41, 1.59 s | 1.16 µs a reading | 4.9 million a second |
| five columns of text | 515 bytes | 0.82, 1.54, 1.78 s | 1.44 µs | 4.0 million |

Half a second of the median is the wait for the next round. The process took 230 MB.

Runs of 72 s, on a later commit and a machine whose other cores were overloaded, did not all meet the goal:

| reading | median, p99, worst | the six cores were idle for |
| --- | --- | --- |
| one cell | 0.74, 1.28, 1.42 s | 44 to 59% |
| five columns | 1.50, **3.55**, 4.70 s | not recorded |
| five columns | 1.14, **5.24**, 6.03 s | 5 to 7% in the first 24 s, and then 21 to 36% |

In the last, only those first 24 s were late, and the watermark itself was up to 4.8 s old. After them the worst was 1.9 s. What took the cores was not found.
A fourth run ended on a failed write, at a time when other work had filled the disk.

## Wrong guess

That formatting JSON would need tuning of its own. The escaping of `tern scan` was quick enough as it was, once pages were formatted side by side.

## Not done

A window's partitions are scanned one after another. With 61 of them over a slow link that will be the limit, and they should then be fetched ahead.
