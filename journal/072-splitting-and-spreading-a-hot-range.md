# Splitting and spreading a hot range

## Problem
New devices that come on line by rising ID keep adding load at one edge of the table. With 300,000 writes a second on six
servers the first split came after 1.35 s, but the load was spread only after 18.9 s, with 121 moves, and `tern status`
wrongly said that splitting could not help. All figures are single runs of 20 s on a shared machine.

## Options
The logs showed three causes.

| cause | change | then, for rising IDs |
| --- | --- | --- |
| A split counted as vain if its edge piece soon had 80% of the parent's load. With growing load it does. | It is vain only if the load has left all the keys that were divided. Size waits until load is even. | 14.1 s, 67 moves |
| The edge piece was weighed for its present load, so its server was over the mean again by the next round. | Add the growth that the two samples show, two seconds ahead. | 8.7 s, 79 moves |
| Neighbours fled a hot tablet in the second before it split. | Its server offers none until the sample is in. | (in the same run) |

For devices that start together, moves fell from 27 to 18.

## Choice
All of these. Rising IDs stay the hard case: after t seconds, the keys first used in the last second carry 1/t of the
load, and no cut made from samples can have divided those.

| `--arrival`, seconds | first split | spread | uneven in all | worst write | tablets | moves |
| --- | --- | --- | --- | --- | --- | --- |
| together, 20 | 1.24 s | 3.0 s | 2.8 s | 27 ms | 16 | 18 |
| rising, 20 | 1.24 s | 8.7 s | 10.4 s | 42 ms | 53 | 79 |
| rising, 30, on busy cores | 1.34 s | 8.8 s | 8.3 s | 82 ms | 61 | 81 |
| edge, 12, on busy cores | 1.34 s | never | | 96 ms | 3 | 21 |
| row, 10, on busy cores | never | never | | 44 ms | 1 | 7 |

One tablet carried the 300,000 in the last two. Under a steady `tern bench fleet` (300,000 a second for 60 s) there was one
split and five moves in the fill, two moves for size 20 s later, and nothing in the remaining 45 s.

## Wrong guesses
- That a hot child shows a useless split. What shows it is its siblings going cold.
- That a server can exit once its last tablet has left. In one run of 40 of the hand-over test, a caller that had not yet
  heard lost its connection, and got an unknown outcome. The server now answers for half a second more. That narrows the
  window to callers idle for that long; closing it would take a goodbye in the protocol.

## Repeated
On a machine that ran nothing else, for 30 s each: *together* split after 1.29 s, was spread after 2.0 s, and its worst write took 72 ms;
*rising* 1.24 s, 9.3 s and 108 ms; *edge* carried 300,000 a second on one tablet, with a worst write of 36 ms.

## Later details, as of cluster version 7

A tablet that is **too big** is cut into equal parts, up to 16 at once. The parts can split again straight away.

*Load* is cells written a second, with each read counted by what it goes through. A tablet is **too busy** when it has over half of a
server's fair share, and over 20,000. Its server samples the keys for a second, and cuts it into pieces of a quarter of a
share. A cut proposed by the first half of the sample is made only if it divides the second half too. Servers split
without the master, and keep serving while they do.
