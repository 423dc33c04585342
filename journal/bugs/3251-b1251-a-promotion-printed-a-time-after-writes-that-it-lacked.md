# B1251: a promotion printed a time after writes that it lacked

## How it showed

An independent test of the second site restarted the source's masters four times in 15 s, and lost the source while the follower caught up. The promotion said that it might lack writes after some time. A put from 17 s before that was gone, with 40,000 rows.

## Cause

Stamps skip 20 s ahead at each restart. Within a backlog the follower took "the stamp less 20 s" for the time, but the skips add up: that put's stamp was 63 s ahead. The record of drops made a like guess, of 30 s, about a stream's oldest change.

## Fix

The follower no longer turns stamps into times. The time moves only when it reaches a watermark whose time the source has told it. A stream's generation records when it was added, and the record of drops goes by that.

The other option was to have the masters keep the greatest lead so far. That figure could never fall again, and would have to survive a loss of their latest records.

## Test

`sim.TestBugAReplicaIsCompleteUntilNoTimeAfterAWriteThatItLacks`. The change to the record of drops has no test of its own.

## Cost

While a follower works through a backlog, its lag does not fall until the end, and a promotion prints the time at which the backlog began.
