# A load generator that stays out of the way

## Problem

We want a day scan in 0.7 ms on an idle cluster and 10 ms at p99 under load, and waits count from when a request was
due. So whatever the generator spends on waking up, or on looking at 4,320 rows, is charged to the store. It must also
know the right answer to every scan, for up to 40 million devices and with readings that come hours late.

## Options

All figures are from 16 cores of a machine that was also doing other work.

**Waking on time,** 5,000 times a second in an otherwise idle process:

| | late at p50 | at p99 |
| --- | --- | --- |
| `time.Sleep` | 521 µs | 1,075 µs |
| a timerfd, read through Go's poller | 43 µs | 106 µs |

An idle Go process waits in epoll, whose timeout is in whole milliseconds. Half a millisecond would be most of the target.

**When to check a day,** in ms of one core:

| | tidy: inside the wait, and in all | messy: inside, and in all |
| --- | --- | --- |
| make and compare each row as it arrives | 0.17, 0.17 | 1.33, 1.33 |
| copy the rows, stop the clock, then compare | 0.12, 0.25 | 0.47, 1.42 |

**What to remember.** A record for each device and for each reading held back, or nothing but arithmetic.

## Choice

- A timerfd on Linux, and plain timers elsewhere. Each run reports how late its generator woke.
- Copy, then compare. It costs more in all, but HBase's scans are also timed before they are checked.
- Arithmetic. The order of devices repeats every 20 simulated seconds, so a writer keeps one such cycle at four bytes a
  reading: 191 MB for 40 million devices, built in 1.7 s. What a device has had acknowledged follows from its writer's
  position and few open batches. A device's late readings are all equally late, so each turn can work out which one is
  now due. Zipf ranks are drawn with no table.
- The schedule is a formula, not a queue. Asked for 50 million readings a second for 4 s, a small cluster held 1.97
  million; the phase ended after 5.0 s, and the generator peaked at 0.58 GiB.

Against a store that only copies batches and makes up answers, the generator fills at 51 million readings a second, and
sends 3 million with 5,000 checked scans on 2.9 cores, that store included. The machine's load average was 118 during
that run, and scan p99 came to 4.1 ms. A run at a load average of 13, when rows were still checked on arrival, gave 0.7 ms.
The generator needs cores of its own.

## Wrong guesses

The first comparison of the two ways to check ran on four crowded cores, and showed copying to be no faster for tidy
rows (0.17 to 0.21 ms against 0.16). We took it out, and put it back after measuring the two in turn on quieter cores.
