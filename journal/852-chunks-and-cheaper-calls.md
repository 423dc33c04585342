# One encoder for chunks, and cheaper native calls

## Problem

With messy rows, the gateway took 3.6 µs a reading to encode chunks, and 4.0 to take in writes. The last row of each span went through generated code,
and late rows make spans short. A large batch was walked three times: for copies of keys, for fields, and to decode it. A native call made 41 allocations.

## Options

| change | by itself |
| --- | --- |
| One encoder by hand for every chunk. A span's last row gets its commit mark, and loses it if the row goes on. | No gain that showed through the noise. It deletes the second encoder. |
| With that, names and timestamps are encoded once, and each chunk's length is known first. | A row of five columns: 157 to 92 ns. Of one: 41 to 26. The best of five runs of `BenchmarkCoding`, on a busy machine. |
| Everyday puts are decoded with no count. Anything that may swell is still counted first. | Not timed alone. The count took 990 ns a messy row at 82e4e8d6. |
| Pooled arguments for system calls, and a pooled buffer for requests. | 41 to 18 allocations for both ends of a call. The CPU was not timed alone. |
| Decoding rows straight into their owner's block | Not built: that copy is 1.2% of the cluster's CPU. |
| Encoding straight into the connection's buffer | Not built: that copy is 0.7%. |

Together with that day's changes to the log and the engine, on 12 cores of a quiet machine, in three runs **of 4 s**:

| `tern bench fleet` | 7329fbd1: carried; CPU s per million | 2f785fe7 | target |
| --- | --- | --- | --- |
| `--messy --api bigtable --devices 1000 --rate 600000` | 299,000–376,000; 31–39 | 463,000–529,000; 22–25 | 600,000; 12 |
| `--unbatched --devices 200 --rate 200000` | 114,000–132,000; 30–33 | 125,000–136,000; 19–26 | 200,000; 20 |

No run kept up, so none held the limits on waits. In a profile of the messy job, the gateway's own code was 18% of the CPU: chunks 7, the socket 5, and writes 6. Its decoding of blocks was 12% more.
The native job leaves the servers three quarters idle: its 1,000 callers wait 7.5 ms for each answer.

The tricks on Go's runtime, each switched off alone in the native job, in CPU seconds per million:

| off | three runs |
| --- | --- |
| none | 24.1, 18.9, 25.8 |
| system calls behind the scheduler's back | 26.3, 28.7, 28.3 |
| `lullMonitor` | 25.7, 25.3, 23.6 |
| `setTimeSlice` | 18.4, 25.5, 17.8 |
| `preferHugePages` | The time ran out. |

## Choice

The first four changes. All the tricks stay for now. Only the system calls are shown to gain, but these runs cannot resolve 3%.
`setTimeSlice` is the likeliest to go. It is there for the tail of cold scans ([410](410-what-the-slowest-cold-scans-wait-for.md)), which this job does not have.

## Wrong guesses

That the codec and the allocations were the cost of a small call. A get through the gateway still takes about 220 µs with 16 callers, and a native one 80.
Most of both is system calls and the scheduler.
