# B270: Dead letters kept expired readings for good

## How it showed

An independent test of the bridges sent readings that were beyond the table's age limit, and could read them in the dead letters long afterwards.

## Cause

That table was made with no age limit.

## Fix

It is made with the family's rule, if that limits age. A letter's age counts from its arrival.

An independent test of the fix removed the family's limit, and letters went on expiring. A running bridge now lengthens their limit too (`ingest.TestLettersStayOnceTheReadingsHaveNoAgeLimit`).

## Test

`ingest.TestBugExpiredMessagesStopNoBridgeAndDoNotStay`.

## Cost

A letter must be replayed within the limit. A table that exists keeps its rule, and the bridge only warns: its token may have no right to change that, and a new limit deletes history.
