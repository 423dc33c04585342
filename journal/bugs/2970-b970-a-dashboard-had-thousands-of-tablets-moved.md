# B970: one device's dashboards had thousands of tablets moved

## How it showed

Sixty servers with 2,000 tablets each were evenly loaded with writes. At 200,000 readings a second the master moved about 30 tablets a second without end, and at 2 million about 300.
Of the batches, 0.3% and 7% were refused for that and sent again. The flushes shared the logs' disk.

## Cause

The most watched device made its tablet's load 22,000, or 220,000, where the others had 2 or 17. So its server was out of line, and the tablet outweighed the gap. Its neighbours were to leave: all 2,000, to save
a hundredth of a core, or a fifteenth. [1390](../1390-background-work-makes-no-tail.md) took the excess for noise, but it lasts.

## Fix

A gap that is due to hot tablets moves only those with a hundredth of their load, until the server is full or has about a core's work.

## Test

`balance.TestBugSlightTabletsLeaveAHotOneOnlyIfItsServerIsBusy`.

## Cost

Such a server keeps up to a core more load than the others. One run of `tern bench hot-range` ended as in 1390: 22 moves, and 1.44 times the mean on the busiest server.
