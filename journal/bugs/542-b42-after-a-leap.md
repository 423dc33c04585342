# B42: after a leap, expired cells returned and timestamps stayed ahead

## How it showed

- After a leap had been taken, adding a family with a longer age limit brought back the expired cells of the others.
- A new leader found every clock wrong, and timestamps followed the earliest. They stayed ahead, and hid later cells that had a client's timestamp. The schedules' check had been loosened to allow this, and schedule 912643 failed even that (B105).

## Cause

- A table's watermark is held back for each of its age limits, so a new limit can lower it. Only a change of a rule began a new era, which records what had expired.
- One clock was enough for timestamps to follow a leap of up to 180 days. In schedule 912643 the leader had not heard the earliest clock, which the loosened check relied on.

## Fix

- A new age limit beside others begins an era too.
- Among several machines, timestamps follow a large leap only if a second clock is near the first. Otherwise they ignore it, and their cells get their whole age as in any ignored leap. The time that a master suggests
  before the votes are in is its own clock's, so no server vouches for itself. The schedules' check is strict again: no timestamp may be ahead.

**What is left has no fix that we can see.** A lone machine that boots a day ahead, or several whose clocks agree on that, look just as they would after a day's outage. If timestamps follow, and the clocks were wrong, those cells hide
later ones with a client's timestamp. If they do not, and the clocks were right, earlier cells with a client's timestamp hide them. Delaying the writes would stop a lone machine after every night off, until a person came.

## Test

`sim.TestBugANewAgeLimitBringsNoCellBack`, `sim.TestBugTimestampsFollowNoClockThatStandsAlone`, and `sim.TestSchedules` with `TERN_SEED=912643`.
`sim.TestBugTimestampsThatFollowedAWrongLeapHideLaterCells` is an expected failure. One case of `TestWhatTheClocksCanMove` expected timestamps to follow a clock that stands alone, and now expects that they do not.

## Cost

Adding such a family pauses and flushes each tablet. After an outage in which only one of several clocks is right, timestamps are early by the outage until a second is set. Not measured.

## Second review

A server on the leader's own machine still vouched for that machine's clock, and its timestamps were 15 days ahead. Once a second machine has been heard, the master suggests no large leap
(`sim.TestBugALeadersClockIsNotVouchedForByItsOwnMachine`, which failed before). The changed case of `TestWhatTheClocksCanMove` is as exact as it was, and `TestSchedules` allows no timestamp more than its slack ahead.
No way was found to refute the argument about what is left.

## Third review

Two ways round the argument were looked at, and both fail.

- Decide at the second write, once the clock has been set back. But a real outage of a day, then a clock that is wrongly set back, and then a client that fills in yesterday's cell, give the same messages and the same clocks.
  There the first cell must stay the newest.
- Never follow a lone machine's clock, and stamp each cell just after the newest in its tablet. The order is then right in both cases. But after every night off the timestamps are wrong by that night,
  and a read of the last hour misses what was just written. That is a wrong answer with a right clock, where this bug needs a wrong one.

## Fourth review

By argument only. There is a third answer to the second write: refuse it, if a cell with a server's timestamp in the future would hide it. That is wrong in neither history. But it needs a read before each such write,
refuses them for as long as the leap, and leaves the first cell's timestamp as wrong as it was. That was acknowledged when nothing could tell the histories apart, so the argument stands.

## Fifth review

By argument only, and it stands. The first write must be stamped before anything tells the two histories apart, and a read may return that timestamp at once, so it cannot be changed later.
The two witnesses that [B38](538-b38-expiry-without-a-leader.md) considers do not help: a right clock and a wrong one both boot with no word from NTP, and a client on that machine shares its clock.

## An attempt, on 2 January 2027

The fourth review's refusal was built, and run in the simulation. In a tablet whose timestamps were ahead, a put with a client's timestamp first read its column, and was refused if a cell in the future would hide it.
With the clock set back before the second write, that write was refused in 5 of 5 runs. With the clock still wrong, and a client whose clock was right, it was acknowledged and hidden in 5 of 5.
So it mends only one order of events, and leaves the wrong timestamp. In return each such put to that tablet needs a read, and that column refuses them, for as long as the leap: up to 180 days. It was dropped.

**The argument, precisely.** Assume that a machine knows only its disk, its uptime and its wall clock, and that it takes writes after a night off with no person. In one history it boots a day ahead, stamps a cell,
and a client then writes that column with the right time. In the other it has been off for a day, stamps a cell, and a client fills in yesterday's version. The requests, the disk and the clocks are the same in both.
The client's cell should be the newest in the first, and must be accepted as the older in the second.

## A clock that NTP is about to set

**How it showed.** The argument assumes that the first write must be stamped at once, and that nothing ends the doubt. But the usual wrong leap is a hardware clock that is read at the boot, seconds before NTP sets it. Linux shows whether NTP has.

**Fix.** While the time after an outage is not proven, a server whose kernel shows no NTP refuses writes with the server's time, with a retryable error, for the first minute of its uptime (`clock.Follower.Unchecked`).
Once NTP has come, it also waits for a poll that agrees with its clock.

**Test.** `sim.TestBugTimestampsFollowAClockThatNTPIsAboutToSet` fails without the fix, on one machine and on many. `sim.TestWritesWaitForNTPForAMinuteAtMost` is the opposite case. No real machine was rebooted.

**Cost.** After a power cut such writes wait for NTP. Where there is none, or it does not tell the kernel, they wait until a minute after the boot, or on several machines for the 30 s of the proof. No format changes.

**What is left.** A clock that is set later than that, or a leap while Tern runs. The two histories above are then the same for as long as the clock is wrong, which has no bound.
So the only answer that is right in both is to refuse every such write after each night off, until a person comes.

## Review of that wait

It brought [B27](527-b27-row-order-in-time-doubt.md) back. A put that waited for NTP was refused, while later writes to its row in the same call were taken. The client then sent the put again, and it undid them.
Every doubt about the time now puts the row's later writes off too (`sim.TestBugRowOrderWhileWritesWaitForNTP`, which failed before for a batch and for a bulk writer).
