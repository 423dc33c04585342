# B1231: a resumed import outranked a later put

## How it showed

An independent test of the fix of B1065, before any release, stopped a server, killed an import that began just afterwards, and resumed it. The resumed run ended in 0.2 s with cells up to 3 s in the future. A put that followed was older than those, and with one version it was lost.

## Cause

The first run saved a timestamp by bounds that were 6 s wide. A run waited for a chosen timestamp only as long as its own bounds had ever been wide, so that a clock which is set back would stall nothing. The second run's had always been narrow.

## Fix

Every run waits for up to 6 s, the most that any bounds can be apart. That needs no memory of the bounds, in the process or in the progress file.

## Test

`transfer.TestBugAResumedImportOutranksALaterPut`.

## Cost

After the cluster's time is set back, an import that is under way or resumed waits once for 6 s.
