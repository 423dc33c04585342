# B891: a server that got tablets looked idle

## How it showed

With 60 servers, 120,000 tablets and an even load, the balancer made over 2,000 moves in a minute, to servers that reported a quarter of their load.

## Cause

A tablet's smoothed load was cut to a whole number in each period, and most have one or two. The shorter the periods, the more was lost: 3,000 writes a second came to 2,000 at 4 s, and to 750 at 250 ms.
A move causes reviews, so its receiver looked idle, and got more.

## Fix

The load is kept in 1,024ths.

## Test

`split.TestBugSlightLoadsAddUpHoweverOftenTheyAreMeasured`.

## Cost

None.
