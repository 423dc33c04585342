# B25: a correct confirm-time deleted what was written after a boot with a slow clock

## How it showed

The only machine was off for a day, and booted with a clock in the past. It took writes, NTP set the clock, and a person confirmed the right time. Writes that were seconds old expired. The same happened, on any number of machines, with clocks that boot at the time of their shutdown.

## Cause

The master recorded a leap only from the moment at which a clock was far ahead of the timestamps. Here the timestamps were early from the boot on, and followed the clock at once when it was set.

## Fix

A lone machine whose clock is far behind the lower bound begins a suspicion at once. And after every outage that no machine's uptime has measured, the master notes the first timestamp (`Time.Resumed`).
When a clock next leaps, however much later, the suspicion goes back to that. A clock that is set looks the same as a machine that was frozen, but one answer is safe for both: to keep the cells.

## Test

`sim.TestBugLoneMachineBootsBehindAndLosesItsWrites`, `sim.TestBugAClockThatIsSetAfterAnHourLosesWrites` and `sim.TestBugClocksThatBootWhereTheyStoppedLoseNoWrite`.

## Cost

The first time that every machine is frozen after such an outage, the cells written between the two expire late by the length of the freeze. The record of the time has a new field, which older masters drop.

## Second review

A second reboot or a change of leader before the clocks were set replaced the first timestamp, so the writes before it expired at once. The earlier one is now kept, unless timestamps have leapt in between
(`sim.TestBugASecondStartOnSlowClocksLosesNoWrite`, which failed before).
The first fix held only for an hour after the boot. That limit is gone.

## Third review

Still open: the clocks boot at the time of their shutdown, and are set by a second reboot (`sim.TestBugARebootThatSetsASlowClockLosesWrites`, an expected failure).
A quick reboot and then a day's outage, with right clocks throughout, leave the same disks, uptimes and clocks. There the cells have really expired, so every answer is wrong in one of the two cases.
Never replacing `Time.Resumed` would keep the cells. But with no wrong clock at all, each long power cut would then make all cells since the first reboot expire late, and `tern confirm-time` would not cure that. So it was not done.

## Fourth review

The argument holds only for clocks that boot no earlier than they stopped. A clock that starts from a time saved now and then comes back from a power cut *earlier* than the last published time, which no right clock does.
If that was by under five minutes, nothing was noted, and a second reboot that set the clocks lost the writes in between (`sim.TestBugARebootThatSetsAClockKnownToBeSlowLosesWrites`, which failed before on one machine and on many).

The master now records it (`Time.Slow`), and `Time.Resumed` then outlasts later outages until a leap is taken. The cost falls only on clusters whose clocks have gone back by over 2 s in an outage:
if the next leap is a real outage, the cells since `Time.Resumed` expire late by its length. With right clocks nothing changes (`sim.TestAQuickRebootDelaysNoExpiryAfterAnOutage`). Older masters drop the field.

That test is also the proof for what is left. Its nodes see a quick reboot, a write and a leap during a second reboot, as the marked test's do, and there the cell must expire.

## Fifth review

`Time.Slow` raised no false alarm in the simulation. A throwaway test cut the power five times in each of 82 runs on one machine and 82 on many, for between no time and a day.
In between, masters were killed. On many machines, nodes were also frozen, cut off and powered off, and each clock was off by up to 0.9 s.
The new test fails without the fix. Records of older versions were only read: they lack the field, which then counts as false. No real process was run.

The cost was not in the known issues. It is now, with `sim.TestBugClocksThatOnceBootedEarlierDelayExpiryAfterAnOutage`, an expected failure that passes without `Time.Slow`. The fix stays, since a lost cell is worse than a late one.

## A long boot hid a slow clock

**How it showed.** A review of the argument, on 2 January 2027, found evidence that was not used. Clocks started 10 s before the last publication, and a master led 30 s later. A second reboot set them, and the writes in between expired.

**Cause.** `Time.Slow` compared the last publication with the clocks at the start of the term. By then a clock that began at a saved time has gone on for the whole boot.

**Fix.** The clocks less the uptime of the last leader's machine say when that machine booted. If that is 2 s to 5 minutes before its last publication, the clocks are slow (`judge.bootedTooSoon`).

**Test.** `sim.TestBugALongBootHidesAClockThatStartedFromASavedTime` failed 5 of 5 times before, on one machine and on many. `clustertime.TestWhichUptimesShowThatAClockBootedSlow` has the cases that must raise no alarm. No real machine was rebooted.

**Cost.** More slow clocks are noticed, and so pay the cost in the fourth review. So does a cluster whose leader's address moves, in an outage with no witness, to a machine that booted under 5 minutes before that outage.

**What cannot be fixed.** Assume that a machine knows only its disk, its uptime and its wall clock, and that cells must expire on time after ordinary power cuts.
In one history it is off for a day, boots with the time of its stop, takes a write, and gets the right time in a quick reboot. In the other it reboots at once, takes the write, and is off for a day.
The disk, the uptimes and the clocks are the same in both. The cell is seconds old in the first, and a day old in the second. To keep it, or to refuse its reads, would be wrong after any two power cuts with right clocks.

## Sixth review

`judge.bootedTooSoon` raised no false alarm in the simulation. A throwaway test cut the power four times in each of 30 runs on one machine and 30 on many, for between no time and four minutes.
On many machines each clock was off by up to 0.9 s. In some runs the servers shared a storage node's kernel, all machines were suspended for up to a minute, or the masters were killed. No real machine was rebooted.

## A clock with no source

**How it showed.** The argument above assumes that a machine knows only its disk, its uptime and its wall clock. But Linux also shows where the wall clock came from. A machine that boots with the time of its stop
has no hardware clock that runs without power, and NTP has not reached it. The machine of the other history has one of the two.

**Fix.** Every node says whether its clock is *unset*: `adjtimex` shows no NTP, and sysfs shows no hypervisor's clock and no real-time clock within 5 minutes. If no clock with a source is near the median after an outage,
or at the founding, the master records that (`Time.Unset`). `Time.Resumed` then outlasts later outages, as with `Time.Slow`. That ends when a clock with a source agrees with the timestamps, or a person confirms the time.
The kernel's word only ever keeps cells, so a wrong source deletes nothing that was kept before.

A second loss was found on the way. When a reboot made up only a part of a slow clock's error, that leap cleared `Time.Resumed`, and NTP's later step expired the writes since. It now begins again at that reboot, unless the leader changes before the leap is proven.

**Test.** These failed without the fix: `sim.TestBugARebootThatSetsAClockWithNoSourceLosesWrites`, `sim.TestBugARebootThatSetsASlowClockInPartLosesLaterWrites` and `clustertime.TestBugAClusterThatIsFoundedOnAClockWithNoSourceLosesWrites`.
`sim.TestClocksThatGetASourceDelayNoExpiryAfterAnOutage` is the opposite case. `node.TestWhichMachinesLackAHardwareClock` reads a make-believe sysfs. No real machine without a battery was run.

**Cost.** If such clocks were right after all, the cells since that boot expire late by the next outage (`sim.TestBugClocksWithNoSourceDelayExpiryAfterAnOutage`, an expected failure).
Each reading of a clock makes one more system call, and without NTP reads a file or two. `wire.ReadClock` and the record have a new field. An older node counts as having a source, and an older leader drops the field.

**What cannot be fixed.** The two histories above are still the same if the slow clock has a source: a real-time clock that lost the day, and is set in the firmware. `sim.TestAQuickRebootDelaysNoExpiryAfterAnOutage` is the other history.
In the two costs, the histories are those of the fixes' own tests. There a read can return the cell, which is late in one history, or refuse it. No later event ends the doubt,
so a refusal would last until the cell has expired in both, and a live cell that can never be read is lost.
