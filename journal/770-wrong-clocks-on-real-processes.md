# Wrong clocks, reboots and lying disks on real processes

## Problem

The promise check could not test P37: only the simulation had wrong clocks. Its power cuts were no reboots either. Every node had the one kernel's boot ID and uptime,
so the cluster took itself for one machine that had never been off, and measured every outage exactly.
The new rule on time lets a cell expire late after an outage. The judge had to allow that, and nothing else.

## Options

For the wall clock:

- **Set the machine's clock.** It would move for every other program, and all nodes would have the same.
- **A time namespace.** It shifts the uptime, and has no offset for the wall clock.
- **libfaketime.** Go reads the clock through the vDSO and not through libc. Not tried.
- **A flag in the product.** It would ship a way to break a cluster, and test only the callers that honour it.
- **Build the nodes with an overlay of Go's `time.Now`,** which adds a number from a mapped file. Tern's source is unchanged, and etcd and gRPC see the wrong clock too.

For the judge of late cells:

- **Believe the lag that the status shows.** A cluster that never expired anything would pass.
- **Stop judging after the first outage.** Most of a run would be unjudged.
- **Work the lag out from what the check did.**

For a disk that undoes its syncs: cut its files short, which leaves signs that a lying disk would not, or put the whole image back.

## Choice

The last of each. Every node also has its own boot ID, uptime, machine ID and host name, in all parts, so the old power cuts are now reboots.

An outage begins when the first machine loses power, in a fault in which all do, and ends with the first write that is acknowledged. The lag allowed at a read is the sum of
the outages and the clocks' errors in the last age limit of running. Early expiry is judged by true time as before, and from the time of sending if the clocks were wrong. Nothing excuses a cell that returns.
`TestSeriesThroughLapses` forges a record on each side of each bound.

The new faults were first run on programs without the fixes, to see that they show something. [The runs](../test/promises/runs.md#23-with-clocks-zones-and-addresses) have the results.

## Wrong guesses

- That two runs could share eight cores. On four each, a fault took twice as long, and calls outlasted their contexts (P21). With Tern's default settings, two on the same eight do keep up.
- That a stock gRPC client finds a gateway again at its new address. Without a keepalive timeout it waits for TCP to give up.
- That a lag's span begins when the outage ends. It begins when the cluster's time moves, and without NTP that is 30 s later.
- That a status which names an absent node says what the cluster waits for. It names every node that is down, so the judge looks only at what follows "waits for" and the like.

## What it found

Both were in new designs, and were fixed at once.

- A log that had left a node out waited for good for a holder whose disk had undone a second, though the other holder was back with every record.
- Without NTP, writes with the server's time waited for over a minute after each power cut, which is more than P10 allows.
