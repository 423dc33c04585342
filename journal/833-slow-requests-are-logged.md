# Each slow request is logged with its steps

## Problem

Stalls of over a second have been seen in many runs, and none had a proven cause ([B104](bugs/604-b104-a-catalog-that-freezes-at-a-commit.md)). Histograms say that a request was slow, and not where.

## Options

- **Go's flight recorder.** It shows everything, but always costs CPU, and a person must read each trace.
- **A timer for each request, which takes its stack.** A timer costs more than the rest, and shows one moment.
- **Named steps.** Each connection has one trace, which its calls reuse. The code names a step as that ends.

## Choice

The last. A write's five steps take 250 ns and no allocation (`BenchmarkAWritesTrace`, on a busy machine), where a call costs 19 µs or more. The line has the machine's pressure too, since a lack of cores shows as time in any step.
Pauses of tablets are logged in the same way: their clients are refused quickly, and so no request is slow.

## Wrong guesses

A plain limit on lines would hide the one long stall behind a thousand short ones. So a request that took twice as long as the last one shown always gets a line.

## Limits

A server sees neither a client's retries nor the time for which a call lay in its socket. Storage nodes log nothing yet, so `log` and `fence` do not say which node was slow. B104 stays open.
