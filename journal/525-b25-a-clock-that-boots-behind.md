# B25: a correct confirm-time deleted what was written after a boot with a slow clock

## How it showed

The only machine was off for a day, and booted with a clock in the past. It took writes, NTP set the clock, and a person confirmed the right time. Writes that were seconds old expired. The same happened, on any number of machines, with clocks that boot at the time of their shutdown.

## Cause

The master recorded a leap only from the moment at which a clock was far ahead of the timestamps. Here the timestamps were early from the boot on, and followed the clock at once when it was set.

## Fix

A lone machine whose clock is far behind the lower bound begins a suspicion at once. And after every reboot or change of leader the master notes the first timestamp (`Time.Resumed`).
If a clock leaps within an hour, the suspicion goes back to that. A clock that boots at a plausible time and is set more than an hour later is still taken for a frozen machine's, whose earlier writes are older than the leap.

## Test

`sim.TestBugLoneMachineBootsBehindAndLosesItsWrites` and `sim.TestBugClocksThatBootWhereTheyStoppedLoseNoWrite`.

## Cost

If every machine is frozen within an hour of a change of leader, the cells of that hour expire late by the length of the freeze. The record of the time has a new field, which older masters drop.

## Second review

A second reboot or a change of leader before the clocks were set replaced the first timestamp, so the writes before it expired at once. The earlier one is now kept, unless timestamps have leapt in between, and the hour counts from the last start
(`sim.TestBugASecondStartOnSlowClocksLosesNoWrite`, which failed before). The record of the time has one more field.
A clock that is set after more than an hour still costs the writes since the boot, and now has an expected failure, `sim.TestBugAClockThatIsSetAfterAnHourLosesWrites`.
