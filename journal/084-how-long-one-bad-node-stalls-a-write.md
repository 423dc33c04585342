# How long one bad node stalls a write

## Problem
One dead, frozen or slow storage node may stall no write for more than 100 ms. By design none waits for it, but we had
not looked.

## Options
`BenchmarkStall`, in `e2e`, sends 1,000 writes of 20 KB a second on a schedule to real processes, with buffers small enough
that flushes run throughout. It reports the longest wait in the 10 s after the fault. *Slow* adds 500 ms to each of the
node's syncs, and *failing* makes them fail, both through `strace`. All runs were on a shared machine with one disk.

| longest wait, ms | load average | no fault | dead | frozen | slow | failing |
| --- | --- | --- | --- | --- | --- | --- |
| 3 stores, cores of their own | 43 | 75 | 32 | 31 | 42 | 21 |
| 5 stores, cores of their own, other tests on the disk | 47 to 118 | 30 | 26 | 121 | 224 | 166 |
| 5 stores, busy cores, files in memory | 106 to 118 | 154 | 95 | 102 | 91 | 93 |
| 5 stores, busy cores | 83 to 118 | 144 | 73 | failed | 170 | 54 |

The first row meets the limit. The others do not, and cannot tell why: the machine alone made waits as long. The run that
failed did so for a reason that we did not keep. Six more of that case, three at a time, all ended well, with waits of 138
to 740 ms (and 113 to 579 before the fault).

Later, five stores on a machine that ran nothing else, three runs: frozen 32, 23 and 30 ms; slow 23, 49 and 73; failing 28, 31
and 34. Before the fault the longest wait was 8 to 11 ms. The dead case passed each time, but we did not keep its figures.

## Choice
Nothing changed for storage nodes. A frozen *master* was another matter. Its etcd member keeps its connections open, so
calls to it hung until their timeout, and a server that was killed just after took 5.8 s to recover. A slow call now makes the
client ask which members answer, and leave out the rest. That recovery then took 0.4 s.

With the leader of three masters killed, the longest write took 68 ms. With it frozen, 1.4 s. We take that to be a log's
roll waiting for etcd, and have not looked further.

## Wrong guesses
We first changed the members of a running etcd client with `SetEndpoints`. The race detector caught that racing with the
client's own start. Each change now makes a new client.

## Later details, as of cluster version 7

A read turns to another copy after 15 ms. A write needs two copies of three, and takes one more sync, at a witness, until its log has left the node:
after 2 s, or when the lease ends. From then on nothing waits for it, but a log that is left with two copies keeps a witness if there is one. New files go to other nodes. In a cluster of three they get
two copies, and the third when the node is back.

After `--lost-after`, or at once with `tern forget-store NAME`, each of its *volumes* (a set of files on three nodes; a
node is in eight or more) gets a new member, and all of those copy at the same time (how long that takes). Files with the fewest copies go
first. The new member must be in another failure domain than the other two. If there is no such node, the cluster
carries on with two copies, and `tern check` fails until you add one.

No volume gets a new member while storage nodes in most failure domains are away, since the masters cannot then tell that they have not been replaced.
`tern forget-store` on those nodes ends that wait.

`tern status` names a node that two servers have avoided for 10 s, as they do one whose syncs take over 2 s. It is used again once a sync takes under a second.

A node that holds its lease but does not answer the leading master, while most others do, or that the other storage nodes cannot reach, is treated as one that is down. It is replaced
in the same way, though it is never called `LOST`.

A lost node may come back at any time, with or without its data. It is used again, and whatever it holds that is no
longer its to hold is deleted. Files that only it has are read from it until they have been copied. To retire a node that still runs, drain it.
