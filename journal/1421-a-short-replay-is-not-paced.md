# A short replay is not paced

## Problem

With a zone of 20 servers killed, 40,000 tablets are back after 7 s, and the goal is 4. The run is `tern bench scale` with 60 servers on 20 cores, 120,000 tablets, 200,000 readings a second from 256 clients, and phases of 2 s.
Two runs with timestamps added to the logs gave these seconds from the first fence, which came 1.0 s after the kill:

| | first | median | last |
| --- | --- | --- | --- |
| the catalog's tablets serve | 0.2 | 0.2 | 0.3 |
| a worker is sent its 500 tablets | 0.5 | 0.7 to 0.9 | 1.1 to 1.3 |
| it has claimed them | 0.6 to 0.7 | 1.4 to 1.6 | 2.6 to 2.7 |
| it has sorted the log | 0.9 | 1.9 to 2.1 | 3.4 |
| it serves them | 1.4 | 2.8 to 3.2 | 4.7 to 5.1 |
| every tablet has answered the benchmark | | | 5.7 to 6.0 |

A third run was profiled for 3 s. Of the servers' 37 CPU seconds, look-ups took 5.0, saving the replayed cells 3.6, the catalog's commits 3.0, sorting 1.2 and the search for orphans 0.9.
The clients filled their own 12 cores, a third of that with look-ups. No timer or poll stood out: the cores are full, mostly of the requests that wait for the recovery.

A replay is bulk work, so twice a millisecond it offered its core to those requests. Sorting a few megabytes took up to 2 s.

## Options

Seconds from the kill until every tablet has answered, old and new in turn on a quiet machine:

| | old | new |
| --- | --- | --- |
| No search for orphans while any worker is at work | 6.9, 7.1, 7.2 | 7.2, 6.1, 6.7 |
| **A log of up to 16 MiB is replayed without pacing** | 9.1, 7.5, 7.4 | 6.8, 6.8, 6.0 |
| with that, from the fence until the last worker has sorted | 5.2, 4.2, 3.5 | 2.3, 2.7, 2.2 |

The host was contended in the run of 9.1. The second option was timed with a bound of 4 MiB for each worker, which is the same for that run's four.

## Choice

The second. Such a log is about half a second of one core, spread over its workers. The first gained nothing that three runs show, and would leave a row that was passed over waiting for the slowest recovery.

**The goal is still missed.** What is left is the price of look-ups while tablets are away, and two commits to the catalog for each tablet. The benchmark's own 40,000 reads take 2 s, partly during the recovery.

## Cost

For that half second a replay competes with requests as an equal. Cells that compress far better than readings make it longer. The waits of other tablets beside a short replay were not timed.

## Wrong guess

That the search which runs beside the claims, for 3 s, was what held them up.
