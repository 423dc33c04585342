# B1310: among 600 servers, planning one round of moves took two minutes

## How it showed

A test of the system's limits gave the planner the reports of the full cluster: 600 servers, with the uneven load that dashboards make. Spreading a hot range took 0.94 s to plan.
With 200 empty servers, as when a zone returns, it took **120 s**. No other tablet is balanced meanwhile, and the plan is then as old as that. This was a benchmark of the planner alone.

## Cause

For each convoy the planner began again at the busiest server, and tried each of its offers on each possible taker. The busiest are those whose load is one hot tablet, and they have nothing to give.
So the work was convoys times such servers times takers times offers. Six servers hid it, and so did 600 with even loads.

## Fix

A server that has found no taker is passed over while others find some. When none does, all are tried once more, so a plan still ends only when no move is left.
The offers that are taken are marked in a slice, and not in a map.

| `BenchmarkMovesAmong600Servers`, three runs | before | passing over | and the slice |
| --- | --- | --- | --- |
| calm | 18 ms | 11 | 16 |
| a hot range | 930 to 977 | 96 to 104 | 44 to 55 |
| 200 are new | 119,870 to 126,247 | 410 to 441 | 170 to 323 |

## Test

`balance.TestBugServersWithNothingToGiveAreNotAskedAgainForEachMove` counts the looks.

## Cost

Moves may come in another order. The last case had 5,555 in place of 5,564.
