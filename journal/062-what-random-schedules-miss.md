# What random schedules miss

## Problem

The first 3,000 schedules all passed. Either the system was right or the schedules were blind, and the count could not say which.

## Options

Plant a bug, and count how many of the same 100 seeds fail:

| planted bug | schedules that fail |
| --- | --- |
| skip the fsync | 99 |
| drop the version condition | 100 |
| skip the fence | 5, and 7 in a later version |
| acknowledge after one copy | 0, and 9 with the fault described below |
| skip the read confirmation | 0 |
| resume a scan one row late | 0 |

The zeros have reasons. One copy is too few only if that disk is ahead of the others when it is lost. A replaced server under load
hears of the fence from its next append, before its heir has taken a write, so only an idle one can answer a stale read. And a scan
resumes within a row only if its answer has several chunks, which takes more data than a schedule has.

## Choice

Both kinds of test. Schedules got a fault in which one disk runs ahead and is then wiped in a power cut. For the rest there are
scenarios that set up the one state that matters: an idle server with a stale client, a scan of large rows broken at each message.
`go run ./internal/sim/mutants` plants the six bugs through the compiler's overlay, and each has a scenario that must catch it.
The three bugs in [060](060-bugs-found-by-fault-tests.md) that the simulation showed were likewise found by scenarios, after reading.

## Wrong guesses

That a failing test has caught the bug. In the first run of the planted bugs two were "caught" by schedules that failed on an invalid
setting, bug or no bug. The tool now runs the tests without a bug first, takes no panic or timeout for a catch, and prints what was said.
