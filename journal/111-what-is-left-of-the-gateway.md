# What is left of the gateway's cost

## Problem
With [hand coding](110-the-gateway-codes-rows-by-hand.md), 12 cores carry a million readings and 2,500 scans a second, but
are over four fifths full, and the slowest scans miss 10 ms. With 4,000 devices the native API took 7.2 CPU seconds a million,
and this one 10.6. From that run's profile:

| CPU s a million readings, with their scans | | its floor |
| --- | --- | --- |
| making chunks | 0.9 | copying a gigabyte |
| copying them to gRPC's buffers | 0.15 | none |
| gRPC writing them | 0.9 | 0.6 of it is in the socket |
| decoding blocks for them | 0.5 | a native client does this on its own cores |
| `MutateRows`: reading, decoding, and packing for each server | 1.1 | 0.2 of it is decoding |
| growing new goroutines' stacks | 0.1 | none |

## Options
- Writes of 128 KiB to the socket instead of 32. Against the time for making chunks, gRPC's writer took 0.80 before and 0.58
  after in one pair of runs. Two pairs at a lower rate showed no gain.
- Stream workers. Stack growth left the profile.
- Skipping the socket when the gateway's own server has the row. Not built. It serves one call in three, the blocks are a sixth
  the size of the chunks, and a stored block must be decoded either way. It would be a second path past the server's limits.
- Larger windows. Not tried: the client sets the one for answers, and ours is what [bounds memory](076-callers-that-never-read.md).

## Choice
Workers, and writes of 64 KiB, since a connection that is not read from keeps its buffer. That size was not timed by itself.
The siege of `e2e/memory_test.go` peaked at 1,236 to 1,240 MiB, against 1,227 and 1,230 before.

At the full rate, with every answer right and the schedule kept:

| devices | CPU s a million | scan p50 / p99, ms | batch p99, ms |
| --- | --- | --- | --- |
| 4,000 | 10.1, 9.9 | 3.5 / 12.7, 3.2 / 10.2 | 17, 18 |
| 20,000 | 9.7, 9.8 | 3.3 / 15.9, 3.3 / 16.1 | 26, 25 |

So the rate and the batch limit are met, and the scan limit is not. Other benchmarks may have had the same cores during these
runs, which should be repeated on a quiet machine.

## Wrong guesses
Two runs fell seconds behind while the servers had five cores to spare. The load generator had four cores, and needs more than that.
