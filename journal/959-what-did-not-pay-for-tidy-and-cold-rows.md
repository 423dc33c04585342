# Tidy rows and cold days: what did not pay

## Problem

Tidy readings cost 3.4 CPU seconds per million, and 8.6 on a full server. The aims are 2.3 and 5.5. These are shares of profiles of 8f239e57 on four cores, in per cent:

| | tidy, 700,000 a second | cold, 250,000 |
| --- | --- | --- |
| a scan's layers, merge and encoding | 19 | 15 |
| its check of the fence, at both ends | 9 | 4 |
| reads from storage, at both ends | | 12 |
| checking and applying writes | 16 | 14 |
| packing, flushing and compacting | 7 | 10 |
| the log's writes and syncs | 19 | 14 |
| Go's scheduler | 12 | 12 |
| allocating; collecting | 3; 0.2 | 4; 0.5 |

## Options

| option | result |
| --- | --- |
| Judge by each layer's times whether a block may have been overwritten, and send one if an eighth of it is wanted ([patch](959-what-did-not-pay-for-tidy-and-cold-rows.patch)) | 3% off a cold scan on one core. It sent 20% more bytes, and the client decoded 17% more cells. |
| Keep the newest flushes in the cache, since each costs a day one read for few bytes | Not built. One round of flushes is about three times the whole cache of a cold run. |
| Long scans share a fence check on a beat of 1 ms | Not built. It would save about 4% at 5,000 scans a second and nothing at 1,000, and add a quarter to a scan's wait. |
| Storage nodes promise not to seal a log for a few ms after a check | Not built. A right answer would then depend on clocks. |
| Fewer timers and contexts in a call | Not built. All of them are 3 to 5%. |
| **Prefetch the slots of `late.History`** | Built. Adding to it was 2.4% of the tidy job. Not timed alone. |

## Choice

Only the last. **A cold day still takes more than one read:** [843](843-cold-days-and-many-tablets.md) showed that merging sooner costs what it saves.
No stage is a fifth of the whole, so no one design can give the third that is missing.

## Wrong guess

That the garbage collector had a share worth taking. A server's heap has few pointers, and it is collected every ten seconds.
