# A record: one group, and then twenty, on separate machines

## The questions

Written before the machines were started.

On one machine 100 nodes share 20 cores and one disk, so a beat's tail there is mostly the wait for a core. That cannot tell us:

1. **What is one group's batch p99.95, when each node has a machine and a disk of its own?** A batch of the full cluster waits for twenty groups, so that stands for its p99. The goal is 50 ms.
   It takes 35 small machines: 30 servers, three storage nodes, a master and a generator. They get a twentieth of the load, from all 2,000 writers: 100,000 readings a second in batches of 50. The buffers are small, so that there are flushes.
2. Only if that holds: **do 1,000 nodes carry 2 million readings a second from 2,000 writers, through the loss of a machine and of a zone, without collapse?** The goals are 50 ms for a batch,
   and 10 or two bare round trips for a scan, in each of three steady phases, and 20 s for a cold start.

## One group

Two clusters of virtual machines took 21 core-hours. Each machine had two cores, but for the relay's four and the generator's eight. Their hosts are shared, their processors differ, and their traffic goes through tunnels.
[bench/README.md](../bench/README.md#one-group) has the commands. Every answer was right, and no row was lost. Runs 2 and 4 timed each delivery. Waits are in ms.

| run | 1 | 2 | 3 | 4 |
| --- | --- | --- | --- | --- |
| storage nodes | 3 | 3 | 5 | 5 |
| [beats overlap](1481-beats-do-not-overlap.md) | no | yes | yes | every second second |
| the steady phase, s | 121 | 52 | 102 | 53 |
| a batch's p50; p99 | 50; 177 | 35; 116 | 48; 138 | 83; 258 |
| its p99.95; the worst | **245**; 311 | ; 207 | **239**; 260 | ; 650 |
| a reading's p99 | 166 | 101 | 74 | 165 |
| a scan's p50; p99 | 6.1; 20 | 6.6; 25 | 6.4; 37 | 13; 73 |
| cores of the servers and storage nodes | 3.4 | 4.3 | 4.5 | 4.2 |
| a bare round trip's p50; p99; p99.9 | 2.0; 13; 54 | | 2.0; 22; 52 | |
| a bare round trip to all 30: p50; p99; p99.95 | | | 13; 82; 193 | |
| a bare sync's p50; p99 | 1.5; 35 | | 1.3; 14 | |
| cores stolen by the hosts, of about 80 | 4.4 | | 7.3 | |
| the machines' time in stalls of 25 ms or more | 0.08% | | 0.13% | |

**The goal is missed, by five times.** A batch needs two round trips to all its owners, one to the storage nodes with two syncs, and one to the relay. In run 3 one bare round trip to all had a p99.95 of 193 ms,
and [a batch bears stalls of about 0.002%](1390-background-work-makes-no-tail.md). So these machines cannot show whether Tern meets the goal. The calmest 31 s, before run 1, had stalls of 0.003%, a median of 28 and a worst batch of 176.

- In run 1 one storage node's host took a quarter of its time, and its syncs' p99 was 57 ms. With only three nodes no segment has a named witness, so all 30 owners turned to etcd, which wrote twice as often.
  That layout was a mistake, since a full cluster has witnesses. With five nodes a reading's p99 fell from 166 to 74, on worse machines and with overlap.
- In run 2 the median delivery took 2.9 ms to its owner and back, 2.2 for the other owners, 6.9 for the storage nodes and 2.9 for its receipt. The last had a p99 of 30.
- The relay took 0.6 of a core, or 0.9 with overlap, and each other server 0.1. A writer took 7 MB for 60,000 tablets.
- The 2,000 writers did not collapse, through bare round trips of up to a second. All machines together made 58 connections a second, of which 40 were the benchmark's controls.

## Twenty groups

**Not run,** since the first question did not hold. So K38 to K40 stay open, and the cold start has not been timed again.
