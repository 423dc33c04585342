# A thousand nodes with relays and journals

## The question

Written before the machines were started.

One machine holds a fifth of the full cluster, and there 60 servers take 7 cores and 120 take 14 ([810](810-relays-for-wide-batches.md)). It cannot tell us three things:

1. Does the cost of a server stay flat up to 600, with 2 million readings a second in batches of 1,000, from 16 writers and from 2,000?
2. What does the slowest of 600 servers do to a batch, on machines that stall independently?
3. Do the losses of a machine and of a zone, and a cold start, keep their times when 1.2 million tablets meet 2,000 clients and one master?

The aims are 60 busy cores and 15 more in the writers; a p99 of 50 ms for readings and 10 for scans, or twice the bare round trips and syncs if that is more; and a cold start of 30 s, with 2 GB in the master.

The smallest cluster that answers it has about 40 machines for the nodes, so that one machine is a small loss. In [293](293-a-sixth-run-of-a-thousand-nodes.md), 240 cores were 77% busy, and the waits were those of full machines.
So this has about 300. A few minutes on eight small machines prove the scripts first.

After the second run, one more question needed machines, since loopback has no link to fill: what keeps a machine down once 2,000 writers have found it slow?
That takes only the full number of writers, and machines with the full number of servers. So it has nine of those, and few tablets.
