# Giving up on a silent server

## Problem
A frozen or cut-off server closes no socket, so a call without a deadline would wait for ever. Giving up on a write
makes its outcome unknown, which is the result that callers can do least with.

## Options
These were weighed, not measured.
- A fixed timeout. A short one turns every slow write under pushback into an unknown one. A long one keeps callers
  waiting well after the tablet serves again.
- Give up when the catalog names another owner. But a tablet also moves from a healthy server, which is about to answer.
- Heartbeats on every connection. They cost something on all calls for the sake of a rare one.

## Choice
Only a call that has been silent for a second is examined. The client then probes the server, with one probe for all who
wait on it. A read leaves a server that fails the probe. A write leaves only if the catalog also names another owner, and
is then unknown. It is never sent again, for the old server's log may hold it.

A live server gets five seconds of silence from a read, doubled on each retry, so that a slow answer is not put off for
ever. A call with no deadline ends after a minute without progress, or after three seconds if no node has ever answered,
since that is most likely a wrong address.

A lone put over loopback to an idle server costs 15 µs of CPU on both sides together, the timer for all this included.

## Wrong guesses
None so far.
