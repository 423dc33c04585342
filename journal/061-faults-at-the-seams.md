# Faults at the seams, and a seed that is nearly enough

## Problem

A run of `tern bench chaos` takes minutes, and its faults fall at random moments. The window between a split's commit and its answer
is a millisecond wide. To crash at every such place, many thousands of times, takes a cluster that costs a fraction of a second.

## Options

- Named crash points in the code. They test only the places that the author thought of, and put test switches into the product.
- One thread and a scheduler of our own, as FoundationDB has. A seed then repeats exactly, but the code could not use goroutines.
  Not tried.
- The real goroutines under `testing/synctest`, with faults at the three seams: network, etcd and disk.

## Choice

The third. Nobody can tell what a process did between two uses of a seam, so those are all the crash points there are. A kill cuts the
seams first and cancels afterwards, so no shutdown code has any effect. A rehearsal lists a protocol's steps, less those that the
cluster takes anyway, so a protocol that changes is covered without anyone editing a list. In one rehearsal a split had 26 steps, a
flush 62, a move 118, and a recovery 629. The product gained one thing for this: the public client takes its network from the context.

The clients and the checks are those of the chaos command, with a smaller crowd. A schedule simulates about 18 s and costs 0.6 to 0.8 s
of one core, on a shared machine.

The price is that a seed does not fix the order of goroutines. With the fence removed, 7 seeds of 100 failed. Run ten more times each,
those failed again 60 times of 70, and the worst 5 times of 10. That is enough to work with, and the printed command loops.

## Wrong guesses

- That the race detector would simply work. In Go 1.26 all the timers of a bubble share one of its contexts, and it crashed in the
  first run, in a thread that was running a timer. Under `-race` the package now uses one thread. The whole package then took over
  four minutes of that thread, so the race run keeps to the schedules and the steps.
- That `-failfast` stops parallel subtests. They all count as begun.
