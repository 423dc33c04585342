# B26: one lost reading of a clock made the master forget its leap

## How it showed

All machines had been frozen, and NTP set one clock first. Writes were acknowledged, and one reading of that clock was lost. When the other clocks followed, those writes expired at once.

## Cause

The master took a clock that it did not hear for one that had gone back, and ended its suspicion. So it did when that machine's only server stopped.

## Fix

A suspicion ends only when every machine is heard, those whose clocks were ahead among them.

## Test

`sim.TestBugOneLostClockReadingForgetsTheLeap` and `sim.TestBugALeapIsNotForgottenWithItsMachine`.

## Cost

If a machine with a fast clock is removed for good, the suspicion lasts until the next leap or outage that is taken as proven. The cells written in between then expire late by its length. The record of the time has a new field.

## Second review

Ten faults were dealt in the simulation between the first clock's leap and the others'. No cell was lost to a restart, pause, cut or slow network of that machine, a failover (also while it was
down or unheard), a restart of etcd or a power cut. But when a spare replaced it, every write was lost: `sim.TestBugALeapIsForgottenWhenItsMachineIsReplaced`. The suspicion counted machines, and did not know which one was ahead.

The suspicion now names up to 16 hosts whose clocks were ahead, and ends only when each of them has been heard to go back. That replaces the count. A new machine at the same address still passes for the old one with its clock set.

## Third review

Any proven leap ended the suspicion, even a smaller one than the suspected. After a power cut of four minutes between the first clock's leap and the others', every write was lost
(`sim.TestBugASmallerLeapEndsTheSuspicionOfALargerOne`, which failed before). The suspicion now goes on if a clock that is heard is still ahead. One that is not heard does not keep it,
or a machine that was removed for good would make cells expire late after every outage.

## Fourth review

That last choice lost every write if the machine did not come back from the outage (`sim.TestBugALeapEndsTheSuspicionOfAClockThatIsNotHeard`, which failed before).
A host in `Suspicion.Ahead` now keeps the suspicion through a leap, unless this term has heard its clock and the leap accounts for it, or a person confirms the time (`sim.TestAMachineThatIsGoneDelaysNoExpiry`).

The cost is the lesser bug: after such a machine has gone for good, outages of over 2.5 minutes do not count towards the age of the cells since, until `tern confirm-time`. The status does not ask for that.
It is listed under B38 (`sim.TestBugAFastClockThatIsGoneDelaysExpiryAfterAnOutage`, an expected failure). No node can tell it from the case above.

## Fifth review

Eight simulated cases, which were not kept, found no fault. Before the other clocks were set came a second outage, a restart of the masters, a smaller leap, or the machine's return, and no write was lost.
The masters and a server were also killed at four moments of a leap of all clocks. Once they were back, cells expired through an outage as they should.
