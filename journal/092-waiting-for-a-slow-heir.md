# A slow heir is waited for, and a silent one is not

## Problem

Heirs hold pieces for each other, in bounded memory. The first version dropped the oldest pieces when it had too many, and
gave a fetch 5 s. Either way the heir then read the segment itself. So load made heirs slow, and slowness made more load.
We saw this by reading, not in a run.

## Options

- Longer limits. A frozen heir then costs that much, and some load will still exceed them.
- Ask. Whoever has waited half a second asks the other whether it still has its part in the plan.

## Choice

Ask. A cutter that has no room stops cutting, so all go at the pace of the slowest, and each segment is read once. An heir
that does not answer in 3 s is given up for the rest of that replay. So is one that answers, but has fetched nothing for
20 s: its own tablets may be stuck for a reason that the others' are not.

Cutters go in log order, so the slowest heir's next segment always has room. Each plan has its own room, and each lane its
own worker; if they shared, two replays could each wait for the other.

`replay/duty_test.go` holds this down on a fake clock. With an heir whose every save takes 4 s, no segment is read twice.
With one that is frozen, dead, gone or stuck, the others finish.

## Wrong guesses

The 20 s first ran from when a piece was ready. But a cutter is up to 16 segments ahead, and on a slow network a healthy heir
needs longer than that to get there. It now runs from the last piece that passed between the two.
