# The check once more

## Problem

[The last check](284-the-check-at-full-length.md) found stalls on separate machines, and never lasted half an hour there. Do the promises hold after the changes since,
among them [288](288-a-window-for-each-host.md) and [289](289-a-call-that-stands-still.md)?

**Every answer was right in both rounds, and no recovery took a minute. The limit of 1 s was broken in both.**

## Options

There were none to weigh: [the program](../test/outside/README.md), machines, seeds, rates, faults and limits are those of 284, and someone who had written none of Tern ran them.
The two commits differ by one fix, in how the catalog's tablets get owners.

| | one machine, 3259789 | eleven machines, 24abb77 |
| --- | --- | --- |
| seconds; faults | 1,830; 125 | 2,109; 69 |
| readings in the median second, of 2,000,000 | 1,998,000 | 935,000 + 963,000 |
| acknowledged, and read back | 3.0 billion | 3.2 billion |
| day scans | 7.6 million | 7.8 million |
| violations; panics | 0; 0 | 0; 0 |
| longest outage, s | 29.7 | 38.0 |
| stretches with a stall of over 1 s | **3** | **15 and 12,** for the two clients |
| longest stall, s | **1.12** | **4.40** |

A first start on one machine, at 24abb77, was stopped after 625 s and 41 faults, because that fix was coming. It had no violation. One batch waited 1.06 s, while tests were using 14 of the machine's cores.

### One machine

Three scans took 1.12, 1.05 and 1.07 s, all within nine seconds: the first two just after a master that did not lead had woken from a pause, the third while a storage node was paused.
Batches took 0.4 s at most meanwhile, and single rows 0.05 s. Nothing else was running, and the check woke on time. The first scan overlapped the end of a read-back.

A minute before, all nodes had been killed, and one storage node had stayed off for 47 s. Scans were slow, up to 0.76 s, from about when it came back and its copies were rebuilt.
The same pair of blows came five more times, with no such wait. **No log shows a cause.** Three waits so near each other, and so near a second, may be one timer on the path of reads. That is a guess.

In one of six pauses of two masters, every server was fenced as they woke, as in 284.

### Separate machines

There was a stretch over the limit every 78 s, where there had been one every 37 to 47 s. Of the 27, 18 were under 1.3 s, and 17 were scans.

| what the logs show at the time | stretches | worst, s |
| --- | --- | --- |
| A server was handing over its tablets after SIGTERM, or just had. | 5 | 4.40, a single row |
| Ten or more tablets were moving, to even out load or size. | 7 | 2.36, a batch |
| The check itself woke 1.18 s late. | 1 | 1.63 |
| Nothing unusual, though three came during a fault of a storage node or a master. | 14 | 3.24, a scan |

- The worst came while a server took 25 s to hand over 2,244 tablets. The other client's single rows took 0.68 s at most.
- All eight waits of over 1.5 s fell while that client read a table back. The clients did so for 59% and 48% of the time.
- A bare TCP echo took over 0.3 s near only two of the 27, and under 0.4 s then. In 284 it was slow near 22 of 28. **So this time the network is not shown to be at fault.**
- Reading a table back took 29 and 22 s at the median, where it had taken 10 and 16, and the full rate was not quite held. Machines were seen to use up to 91% of their cores.
  One run cannot tell slower hosts from the cost of the window.

Our guess is that requests queue behind long scans and moves, on machines with little to spare. Only servers that had been struck were fenced.

Two things went otherwise than planned. The script waits 15 s for a server to stop, so it did not restart that slow one, and the next two and a half minutes had three servers; none of the 27
began in them. And the load ended 13 s after the last loss of all power, and not 35, to stay within the machines' budget.

## Choice

Neither round was repeated, and both count as misses.

The documents have gained promises that the program does not check: that a late change to a table or a backup never undoes a later one, and that recovery passes over a disk that cannot be read.
No fault here caps a link or drops some of its packets, so the second on a full link is tested only as far as the load filled one.

## Wrong guesses

- That half an hour without a stall on one machine, in 284, showed the limit to hold there. The same seed has now broken it.
- That the stalls on separate machines were mostly the network's. There are still about half as many, and the echo was slow near only two.
