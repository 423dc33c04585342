# B188: a short pause shortens a cell's life, though its server lives on

## How it showed

[921](../921-a-pause-that-nobody-hears-of.md) names three cases that its argument does not cover, and the manual had them as a limit. In the simulation, a cell was read 50 ms before its limit had passed since the write.

| pause | age limit | leader | runs in which it was gone |
| --- | --- | --- | --- |
| 0.24 s | 20 s | yes | 4 of 5, with 12 cells each |
| 1.9 s | 2 s | yes | 5 of 5 |
| 1.9 s | 20 s | no | 5 of 5 |

## Cause

The server stamps the cell t at the true time t + p, and it expires once the run count passes t + A. The other machines ran through the pause.
So it lives as little as A - p, both in true time and in the cluster's running time. Only by its own timestamp is it A old.

## Fix

None yet. All of these are only reasoned.

- To keep every cell 2 s longer ends all three, and breaks P35 with no fault. To keep it 0.25 s longer ends the first, and takes half of P35's margin.
- Limits of up to 2 s could wait for every server's next word, and would then be late with no fault.
- A server that publishes in a leader's place could record pauses too. Only leaders add steps now.

## Test

`sim.TestBugAShortPauseShortensACellsLifeThoughItsServerLives` is an expected failure.

## Cost

Up to 2 s of the life of a cell that has a server's timestamp.

## Since then

[993](../993-only-vouched-timestamps-expire.md) ended it. The test is now `sim.TestNoPauseIsTooShortToKeepItsCells`.
