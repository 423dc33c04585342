# The master holds outlines, and new owners read their rows

## Problem

In a cold start every tablet is an orphan, and the master held each one's whole row, to send it to the new owner. With a year of time windows a row is about 7 KB.
For 1.2 million tablets that is 9 GB by the model, all of it through one machine twice. The target is 2 GB and 30 s. It was one of the cases of B83.

## Options

- **Deal the rows of 32 catalog tablets at a time.** The memory is bounded, but each server's rows lie all over the catalog, so every round replays every log again.
- **Hold outlines, and read each heir's rows just before sending them.** The memory is bounded, but 18 GB still pass through the master.
- **Hold outlines, and let the heirs read.** A recovery gains one round trip. The master sends about 150 bytes for each tablet.
- **Let heirs read by range.** That needs no new call, but an heir's rows are one in 600 of its range, or fewer.

These were reasoned, and only the third was built.

## Choice

`catalog.Outline` is a row's head and its replay position. `catalog.get` returns rows by key, with one call for each tablet of the catalog. An heir passes over a row that is no longer as outlined,
as its claim would have. While a server of cluster version 3 runs, the master reads that server's rows for it.

Gone are `tablet.Unread`, `Skip.Decoding` and the master's budget for large calls. `TestUnreadContentsArePassedOnUnchanged` went with its subject.
`TestBugUnreadRowsEachHaveTheirOwnFamilies` is now `TestDecodedRowsShareTheirFamilies`. The expected failure `TestBugTheMasterHoldsAllUnservedRowsAtOnce` asked for the first option's rounds.
`TestNewOwnersReadTheirRowsAndTheMasterDoesNot` and `TestOutlinesAreCompletedUnlessTheirRowsHaveChanged` replace it.

**The master's memory and the cold start's time have not been measured at full size.**

## Wrong guess

That `Skip.Bodies` already gave enough. It left out the replay position, so the master cannot use it until the cluster has version 4.
