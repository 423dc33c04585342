# A short pause that nobody hears of is a limit

## Problem

[905](905-a-short-pause-is-a-step.md) left that a pause can cost a cell up to 2 s. Two promises meet here: no cell is hidden before its time (P37), and with right clocks it is gone within about a second (P35).

## Options

All are only reasoned.

- **Keep every cell 2 s longer.** That ends every case, and would let the `pause` step go. It breaks P35 with no fault at all.
- **Record a pause whenever a server has written after its last word and died.** Every death of a busy machine would then break P35, and add a step for good.
- **A server that finds itself behind holds back its own tablets.** That helps only while it lives, and gives each tablet a horizon of its own.
- **State the limit.**

## Choice

The last. Take a server that was last heard at time t, and a client on its machine.

1. The machine is paused at t for 1.9 s, with its clock and uptime. The client then writes a cell, which is stamped t. Its record reaches the storage nodes at once, at t + 1.9.
2. The machine is not paused. The client writes at t, and the cell is stamped t. The network holds all that the machine sends and receives for 1.9 s, so the record arrives at t + 1.9.

In both, the machine loses power as the write is acknowledged. Every other node has had the same messages at the same times, and a server keeps nothing on a disk.
With a limit of A, P37 needs the cell until t + 1.9 + A in the first execution. In the second, all clocks are right and the masters stay up, so P35 needs it gone at t + 1 + A. No system does both.
Tern is late for a silence of over 2 s, and early for a shorter one.

The argument does not cover three cases in which the server is heard again. They are the precision to which the cluster keeps its time, and a system could tell each:

- A pause of up to 0.25 s.
- An age limit of up to 2 s, which can pass before the next poll and publication.
- A pause of under 2 s, if no master leads from then until the cell is due.

`sim.TestAPauseThatNobodyHeardOfCostsACellNoMoreThanItsLength` asserts the outcome of the first execution.

**With trust in NTP** there is a second limit. In one execution servers and storage nodes are paused for a day, take a write, and lose power. In the other they take the write and lose power for a day.
The masters are off in both, and all disks are the same. The option asks that the second cell be gone.

## Wrong guesses

That the storage nodes' arrivals can tell the two apart. They show that a record came late, and not why.
