# The writers of an import have queues

## Problem

Ten fields were imported at 0.95 million readings a second ([860](860-one-mapping-from-records-to-rows.md)). At 5.4 µs each, that used five of ten cores.

## Options

`BenchmarkImport`, CSV, 3 million readings, in turn. The cluster and the import shared 12 cores of a machine that ran other work, so the figures are noisy, and cannot be compared with 860's.

| | thousands a second, busy machine | calmer machine | µs each, calmer machine |
| --- | --- | --- | --- |
| each chunk waits for all four writers and the ledger | 664, 736, 740 | 1,011, 915, 876 | 4.8, 5.2, 5.2 |
| each of those has a queue of eight chunks | 937, 824, 860 | 1,013, 936, 1,001 | 5.2, 5.5, 5.2 |
| also two hashes for a line and none for a cell, and no calls to cut a short field | 781, 708, 826 | 1,020, 870, 1,011 | 5.0, 5.6, 5.0 |

## Choice

Both. The queues raise the median by 9 to 17%. The second step's gain is within the noise. **A million a second is reached in the median, and not in every run.** 860's setup was not run again.

## Wrong guesses

That parsing was the limit. It is 31% of the profile, and the client about half.
