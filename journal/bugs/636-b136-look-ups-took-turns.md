# B136: look-ups took turns when a table's catalog had many cuts

## How it showed

In [run 90001](../../test/promises/runs.md#15-before-the-fifth-series-of-fixes), with tiny tablets and on saturated cores, batches and scans of the fleet's tables stalled for up to 22 s, in 17 places. No answer was wrong.

## Cause

A client looks up all the doubtful tablets in a page of its map, up to 512, with one *wide* look-up that starts at the first of them. Everybody who wanted a key in that range waited for it.
But an answer ends where its catalog tablet does. Those beyond the cut woke with nothing, and one of them began the next wide look-up. For a minute after a server has failed to answer, all its tablets
count as doubtful, so that look-up started at the same key, and ended at the same cut. Only the caller that had begun it then asked for its own key, and only if no other wide look-up had begun.
So look-ups went one at a time, and a caller could lose its turn again and again.

With the tiny settings the catalog is cut every few rows. With the defaults it takes a table whose catalog rows exceed 8 MiB, and only the pages that lie across a cut are affected.

The first five minutes of the seed were run again on a1a94e4, with a client that logged its slow look-ups. One caller waited 8.4 s, for 110 look-ups in a row, of which 108 were answered without its key.
It is no regression: this code is the same in 7b6468c and 08f3583. Each turn takes a round trip, so busy cores make it far worse. Why run 88002 escaped it is not known.

## Fix

- A look-up covers only keys in the catalog tablet that holds the caller's, by the directory that the client has. So those for other parts of the catalog run beside it.
- The directory may lack a cut. So a caller whose key a wide look-up did not reach asks for that key itself, and waits for no other wide one.

## Test

`locate.TestBugLookUpsTakeTurnsWhenTheCatalogHasManyCuts` has 400 tablets, as many cuts, and look-ups of 20 ms. After a server had failed, callers waited 1.6 s before, and wait 0.1 s now.
With cuts that the client has not heard of, that is 1.7 s and 0.2 s. Its third case, a new client, passed before too (0.6 s, and now 0.3 s).
`TestDoubtfulTabletsShareALookUpBetweenCuts` shows that a failed server costs one look-up for each catalog tablet: 4, where it cost 105.

The seed was [run again](../../test/promises/runs.md#15-before-the-fifth-series-of-fixes) with the fix. Its rate held in the faults of the first stalls, but another failure ended it before any wait was judged.

At 47b789d it was [run once more](../../test/promises/runs.md#19-after-the-fifth-series-of-fixes), through all 44 faults whose waits are judged, and stopped before its end. The longest stall was 2.13 s where it had been 22 s, and the longest outage 30 s where it had been 58 s.
**P40 was still broken,** in 7 places where it had been 17. Their cause was not established (B104). That commit has other fixes too, and the machine's load differed, so the gain is not shown to be this fix's alone.

At 3c1eedc it [ran to its end](../../test/promises/runs.md#22-after-the-sixth-series-of-fixes), on 11 cores. No answer was wrong. P40 or P41 was still broken in 4 places, by stalls of up to 1.37 s (B104).

## Cost

No change of format or protocol. The fix is in the client, so programs must be rebuilt to get it. A look-up reads through the directory once more.
Beyond a cut that the client has not heard of, it makes up to two look-ups for each doubtful tablet, up to 32 at a time. With 500 such tablets, 500 callers made 496 look-ups in 0.34 s, where they had made 241 in 2.5 s.
A lone scan beyond such a cut gains nothing: it makes 111 look-ups forwards and 990 backwards, as before, and 2 once the client has heard of the cut. Speed was not measured.
