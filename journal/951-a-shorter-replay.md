# What a shorter replay costs

## Problem

A server of three is killed at 1,400,000 readings a second on 12 cores. Its tablets should serve within 1 s, and the others' p99 stay under 10 ms for scans and 50 for batches. [832](832-classes-of-work.md) measured 3.6 s, 25 and 60.

Finding the death and fencing take 15 to 60 ms, and the catalog's recovery 35 to 60 ms more if it died too. Nearly all the rest is the replay of up to 23 million readings.
Then a client that has been refused for 2.3 s comes back 0.35 s later, by its backoff. A replay takes 300 to 500 ns a reading, and about five cores are free, so a second allows some 10 million at the very most.

## Options

One run each of `tern bench fleet --seed 81 --devices 8000 --rate 1400000 --seconds 10 --idle 0 --server-cpus 0-11 --client-cpus 12-27 --disturb kill-server`, on a quiet machine:

| unflushed cells, before compression | sorted at once | tablets back, s | the others' scan and batch p99, ms | calm CPU, s a million | files in a read |
| --- | --- | --- | --- | --- | --- |
| up to 3 GiB, as before | 16 MiB or a little more | 2.93 | 12.6, 29 | 3.29 | 2 |
| 512 MiB | 64 MiB, as before | 1.19 | 33, 52 | 3.46 | 6 |
| 512 MiB | 16 MiB | 1.08 | 9.3, 25 | 3.68 | 6 |
| the same at half the pace | 16 MiB | 1.63 | 10.7, 25 | 3.41 | 3 |
| 256 MiB | 16 MiB | 0.77 | 73, 84 | 3.34 | 8 |

Not built:

- **Serving before the files are written.** The merge and the files are a third of the work. But the row would have to name two logs, and every recovery to handle that.
- **Runs that are not encoded.** They would save a sixth of the time, and take five times the memory, which is what hurts the other tablets.

## Choice

**The early flush was built, met the aim of 1 s, and was taken out again.** It is in 0b8f073e. While 30% of the cores were idle, it flushed tablets with 32 MiB of cells, down to 341 MiB in a cluster of three.
Tablets were back after 0.80 to 0.89 s. But after a burst it has 3 GiB to work off. In the 6 s after a fill the cluster took 3.5 to 4.5 s a million, not 3.3, and at 2,000,000 a second a run took 4.0, not 3.4, and missed its limits.
That was not shown to be its fault alone, but every day's traffic must not pay for a rare recovery. A lower `--log-bytes` makes much the same trade, for those who want it.

These stay:

- **A short log is sorted 16 MiB at a time.** Larger sorters made the survivor collect garbage in mid-recovery.
- **Rows are matched with tablets by words,** as in the router. That search was a quarter of the split once old segments were mostly flushed. It was not timed apart.
- **A read of a tablet that is being replayed waits** for up to 250 ms before it is refused, so its client's backoff stays short. Writes still back off: a held one would delay its batch's other rows. Not timed apart.
- **Other bulk work stands aside** while a replay runs. Not timed apart.

[953](953-record-of-the-limits-under-disturbance.md) has the last runs.

## Wrong guesses

- That the pace sets the others' waits. Half the pace gained nothing.
- That the 157 tablets of 832 were chance. The master's mean load is a second old, and is zero when a fill begins. Servers then cut tablets to the least size: 48 became 246 and 250 in two runs of three.
  A server now takes the mean to be at least its own load over the number of servers. In over 25 runs since, there were 50 to 53.
