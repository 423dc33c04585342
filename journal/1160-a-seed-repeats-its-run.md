# A seed repeats its run

## Problem

A seed fixed a trial's cluster and faults, but not Go's scheduler, its maps or the nodes' own dice: 0 of 10 seeds gave the same trace twice. Each run of CI also drew new seeds.
So an old bug could refuse any change (B377, B505), and the command that a failure printed tried it a hundred times.

## Options

- **A scheduler in the product,** through which every goroutine, channel and map goes. Not built: it would touch all the code, and the libraries would still escape it.
- **A trial patch of 74 lines on the runtime.** It seeded the random numbers, turned off preemption and the collector, numbered pointer keys by first use, and ran one trial in a process.
  33 of 36 seeds repeated. It took up to 400 MiB a trial, and a process for each would have repeated every rehearsal and lost the tallies.
- **Turns within the bubble.** Built. Only one goroutine of a bubble is ever in Go's run queues. It keeps its turn through preemption, the collector and system calls, so all those stay on.
  The others wait in a queue that the seed shuffles.
- **Several bubbles at once, each with its own turns.** Not built. A mutex in a package's variable would let one bubble reorder another. CI uses a process for each core instead.
- **Yielding at random on `Mutex.Lock`,** to find more orders. Not built: code that runs once in a process takes locks, so the first trial would differ from later ones.

## Choice

`test/sim/overlay` reads GOROOT, makes 31 stated replacements, and adds two files of our own. No source of Go is in the repository. An edit that does not fit stops the build, with its file and text.
Only the simulation's test program is built so. `world.Bubble` finds out by a variable that the overlay sets, and is plain `synctest.Test` otherwise.

A trial must not depend on those before it in its process, or the command for one subtest would not repeat it. Hence:

- Making or ranging over a map reads the dice without advancing them, since code that runs only once makes maps.
- Every `sync.Pool` is emptied before a trial, and not during it.
- A key that may hold an address has the bits that choose its first probe cleared. Such keys then lie in the order of insertion, with no table of numbers that the collector could spoil. Tables hold 8,192 slots before they split.
- The runtime's seed is a hash of the test's name, the setting's seed and the count of that test's trials.
- `GOMAXPROCS` and `NumCPU` say 4 everywhere, as CI had given the simulation. With 1, the product would size its pools of workers for one core.

100 of 100 seeds of `TestSchedules` gave the same trace three times: in two shards, in three, and each alone, with eight processes on four cores.

What the gate loses is a switch of goroutines between two blocking points. The race detector does not need one, and every second round of a search has the stock runtime.

## Wrong guesses

- With turns and maps done, one seed in six still diverged, at a few fixed moments. We blamed the collector, then the cache's admission, then the maps. A comparison of two execution traces showed the same steps in another order after a tie of timers.
  `select` arms its timers in the order in which it locks its channels, which is by address, and each drew its tie-breaker then. It now arms them in the order of the source. That is probably the trial patch's remainder too.
- We expected one thread to make trials much cheaper. A schedule took 1.35 CPU seconds, against about 1.3 by the recorded costs. Its profile is flat: allocation 19%, CBOR 13%, growing stacks 7%, the scrubber's buffer 7%.
- A toolchain that the go command has downloaded lies in the module cache, where Go allows no overlay. The program says so; `.ci/run -stock` works there, and `-quick` falls back to it.
