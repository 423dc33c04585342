# What a start asks of etcd

## Problem

In [944](944-a-cold-start-of-a-thousand-nodes.md), half of a cold start passed before any tablet was dealt out. The logs now tell when each stage ended on each node.
These are the seconds of a run at full size of d703cc5e, which had the first three changes below. There is no such run without them, and none yet with the others.

| stage | half | 90% | all |
| --- | --- | --- | --- |
| a master's etcd has read its data | 2.4 | | 2.9 |
| it answers | 3.3 | | 3.9 |
| a storage node has heard that the vote is over | 5.3 | 5.7 | 6.1 |
| it has registered | 6.8 | 7.5 | 8.6 |
| a server has registered | 7.9 | 8.7 | 9.5 |
| an old log is sealed | 11.1 | 11.6 | 11.6 |
| a server has opened its two logs | 11.6 | 11.9 | 12.1 |
| a log of the catalog is dealt out | 13.3 | 13.5 | 13.5 |

In the founding of another such cluster, at fe21146e, the three masters sent 1.7 GB in 9 s, and their tunnels took 0.6 to 1.0 of the one core that each can use.

A counter in the members showed what is sent, in cold starts of empty clusters on five cores of a crowded machine. Each figure is one run. The times are of starved processes, and only the counts are worth much.

| nodes | program | messages and calls | of those, watches' | MB | s until all serve |
| --- | --- | --- | --- | --- | --- |
| 50 | before | 13,900 | 7,900 | 6.9 | 3.4 |
| | after | 10,100 | 4,500 | 5.4 | 2.3 |
| 100 | before | 43,600 | 30,300 | 26 | 7.0 |
| | after | 22,800 | 11,000 | 9.6 | 6.5 |
| 200 | before | 198,000 | 147,000 | 95 | 31 |
| | without compression | 96,000 | 55,000 | 93 | 25 |
| | after | 102,000 | 60,000 | 70 | 26 |
| | after, while the machine was calmer | 78,000 | 51,000 | 49 | 15 |

The bytes include what each master reads from its own member, which crosses no link and is not compressed.

## Options

**Built:**

1. **Batches.** A member holds a run of changes to the rosters for 0.5 ms for each of its clients, and sends them together. The first eight go at once, any other news takes the batch along, and masters wait for nothing.
   With a storage node dropping its second watch of the servers during such a run, that took the watches' messages from 141,000 to 61,000 at 200 nodes. The hold there is 33 ms, and at full size 166.
2. **Fixed windows for gRPC,** which otherwise follows messages with pings. With the first, an idle cluster of 200 took 2.7 cores and not 3.2, in one run each.
3. **Fewer readings of etcd's log.** A start went through it thirteen times, and now nine, of which four are beside other work. It was not timed by itself.
4. **A watch during the vote.** A node whose check was slow rested for up to a second, and nearly all did. With 42 nodes, half heard of the vote's end 0.9 to 1.1 s after the masters, and now within 0.1 s.
5. **Compression** of the rosters' watches and of long listings, with zstd. A server's list of volumes went from 63 KB to about 11. Small batches gain little.
6. [B1330](bugs/3330-b1330-late-voters-competed-for-the-ballot.md) and [B1331](bugs/3331-b1331-storage-nodes-listed-all-segments.md), which no empty cluster shows.

**Built, and left out:** [opening a server's two logs at once](1805-two-logs-at-once.patch). At full size the seals end as late, so it would gain about half a second.
It also makes a new cluster 50 ms quicker, and `TestBugCellsExpireWithoutALeaderAndStayExpired` then failed in 17 runs of 30. That test kills the masters 2.2 s after the founding, and passes if it waits 200 ms more.

**Reasoned, and not built:**

- **One request for a listing and its count.** Without TLS each listing is asked twice, for fear of a flipped bit. A transaction could carry both. But one flipped bit turns its read of a range into a delete of that range.
- **One proposal.** Each master proposes a timeline as it starts, so the vote began three times, and ended about a second later for it. A master cannot tell a fresh proposal from one that its disk has brought back, with its votes.
- **Handing in witnesses' notes less often** in a large cluster. That would spare writes. But the second for which etcd may not know of a note would become six.
- **Cheaper roll calls.** A call that takes 400 ms has its node dial all members again, and a start of 200 nodes made 1,200 to 3,400 connections. A few servers then lose a call, and join again.
- **One listing for the seals that go on without a node.** Each lists all segments, if the other holders have restarted too. That is for a cold start with a zone still down, which was not run.

## Choice

All six. What is left before the first tablet is a chain: 3 s of etcd's start, 2 of the vote, 3 of registering, and 3 of sealing old logs and opening new ones.

## Wrong guesses

That the steady load on etcd was the fan-out of its writes. Most are of segments, stamps and progress, which only the nodes that save the records watch. The largest reads that the profiles showed were B1331's.
