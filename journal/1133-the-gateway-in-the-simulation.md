# The gateway in the simulation

## Problem

Half of the main job's users come through the Bigtable API, and only tests with real processes gave its gateway any faults.

## Options

1. Run the gateways in every schedule. Their readers and their pulse wake every 25 ms, so every schedule gets dearer, and all listed seeds change.
2. Call the handlers directly, without gRPC. That leaves out the pings and cancellations on which the promises about late writes rest.
3. A test of its own with the same schedules, as relays have, with real gRPC on the simulated network.

## Choice

Option 3, `TestSchedulesThroughGateways`. A host may now have a second port. The clients and the checker are those of `tern bench chaos`, unchanged but for the search below.
A schedule takes 2 to 3 s of one core, and repeats by its seed. Seeds 1 to 320 passed on the seeded runtime. With `NOT_APPLIED` planted on unknown outcomes too, 24 seeds gave many `refused-write-seen`.

A simulated pause lets timers run, so a gateway does not notice it, and only its pings and its lease protect it there. `e2e` has the pauses that it notices.

## What failed

Of the first 400 seeds, on Go's own runtime, two ended as *undecided*: the search for an order of one row's calls ran for two minutes. The reader that waits for nobody had left hundreds of reads open during a recovery,
and they saw many states. The search tried every combination of how far each state's reads had come. We left the workload and the limit alone, and gave the search two rules that change no verdict:

| search | the slowest of 25 records from those two seeds |
| --- | --- |
| as before | each over 2 s, where the trial was stopped |
| without reads that span another read of the same state | 17 s |
| and no write leaves a state that cannot return before its reads are placed | 3 ms |

All 25 were linearizable. `TestOrderingReadsChangesNoVerdict` compares the search with the bare model, now with increments too. `TestReadsOfManyStatesThatWaitTogetherAreDecided` did not end in 10 s without the rules.

## Wrong guesses

That gRPC's client would not run on a fake clock, or would not repeat by a seed. It needed only a dialler, and to be closed.
