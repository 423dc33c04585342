# B194: an off-site round stays one answer behind its servers

## How it showed

After a power cut of all, the copy got no point for a minute ([990](../990-the-check-of-carried-records-and-the-copy.md), seed 520006). The one late table was 2 s old.

## Cause

A round asks the servers, waits up to a second for a signal that all have answered, and compares the parts with the tables. If answers came after that second, their signal was left over, and ended the next wait at once.
Those answers then left a signal too. So for the rest of the round the parts were one pause old, up to 2 s, and the check made a table more often than that. Only `roundTimeout` ended it.

The guess in 990, a wait for a dropped table, was wrong. The misleading reason in the status was the last failure of an incarnation that had ended.

## Fix

The wait goes by the count of open calls, and the signal only wakes it. The status gives only failures of servers that still run.

## Test

`sim.TestARoundWithOneSlowAnswerEndsThoughTablesKeepBeingMade` holds up the first answers. Without the fix its point took 90 s. It cuts no power, and does not check the status's text.

## Cost

None. A point still needs every table that there is at its end, so tables that are made faster than the servers answer can put it off.
Leaving new tables out would end that. But a point could then lack both a table that was dropped in its round and the one restored in its place.
