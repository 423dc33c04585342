# A cluster time, which no one clock can move

## Problem
Servers stamped cells by their own clocks, and the GC watermark took the lower median of whichever machines were running. So one machine
decided alone if it was the only one, or the first to boot. We built `tern up` with a wall clock that a file could shift, and put it ten years ahead for
some seconds. At 54a231f the old cell and the backup were deleted, a key kept 20 of its 100 acknowledged versions, a later write with the right time was
acknowledged and never returned, and `tern check` said that all was well. In the simulation, once each node had a clock of its own, 18 of 200 schedules failed.

## Options
These were weighed on paper. Only the last was built.
- **Stop a node whose clock is off,** as CockroachDB does beyond its maximum offset, and HBase when a server joins. A lone machine has nothing to be compared
  with, and a jump does its harm before the next comparison. It also turns a wrong clock into a recovery, though Tern needs no clock to serve rightly.
- **Limit how fast the watermark may rise.** A clock that stays wrong then deletes everything, only later.
- **Take the median of more nodes.** That helps after a power cut, but not on one machine, and not with timestamps.
- **Keep a time that advances by elapsed time,** and let wall clocks correct it only with proof.

## Choice
The last. The leader carries a proven time forward by its uptime, and stores both in etcd. The kernel's boot ID and `CLOCK_BOOTTIME` make that
good across restarts and suspensions, so a stopped `tern up` needs no person. Every node's clock is read once a second. Storage nodes vote too, and count
while they are down: they are the only machines that etcd remembers through a power cut. [docs/time.md](../docs/operating/time.md) has the rules.

**There are two times, because the two mistakes differ.** A watermark that is too late in time deletes data, so it needs proof. A timestamp that is too
early makes its cell expire too soon, and one that is too late deletes nothing. So timestamps follow a likely leap, up to 180 days, while the watermark waits.
The price is that a wrong leap of that kind leaves some tablets ahead ([321](321-timestamps-that-are-ahead.md)).

**The watermark can be set back,** by a person, or once when a cluster from before this change is upgraded. Servers therefore order
watermarks by etcd revision and not by value. It does not go back because the machines agree: dead batteries agree on 1970.

**A server uses its own clock while that is at most 2 s ahead of the master's sample.** A sample is late by its time on the network, and callers
compare timestamps with their own clocks to the millisecond.

The same run on the new code kept the cell, the backup and 100 of 100 versions. `tern check` failed while the clock was wrong, and passed after.
2,000 schedules passed, with 649 clock faults among them and 78,972 versions checked.

What is left: a lone machine that has been off for over five minutes needs `tern confirm-time`, and until then expires cells late. We found no way to tell that from a wrong clock.

## Wrong guesses
- That timestamps could wait for proof as the watermark does. Then a lone machine that was really off for two days stamps its cells two days ago,
  and the confirmation deletes all of those whose age limit is shorter. We saw this only when writing down what the command does.
- That a new leader could start from its own clock, or from the stored time. The first hands a wrong clock to every server. The second is
  behind by the failover, and pulls right servers back. It now reads all clocks before its first poll, for at most 300 ms, and marks a time that is only a lower bound.
- That the master could use the cluster time as it is. A backup then began 189 µs before the call that asked for it, which a test of the Bigtable API saw.
- That the simulation had been testing the median. Its addresses have no ports, so all its nodes had counted as one machine.
