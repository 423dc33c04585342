# B1340: a client that was short of cores dialled for good

## How it showed

The main job at full size ([1820](../1820-record-of-the-main-job-at-full-size.md)), twice: when 2,000 writers reconnected, and when they went on after a cold start. The cluster was idle and sound, and the writers' processes spun for minutes, until the kernel killed some for their memory.
Each such process had 25 clients, and 500 to 1,500 dials under way, with five times as many repeats of those.

One machine repeats it: `tern bench scale --servers 40 --stores 6 --tablets 40000 --writer-clients 200 --batch 200 --rate 15000`, with one core for the writers, and twelve busy loops on that core for 15 s.

## Cause

A dial's 2 s, and the 200 ms after which it is repeated, also ran while it waited in its own process's run queue. So a process that was behind took every node for silent.
It then probed them, looked their tablets up, sought tunnels, and after its patience wrote direct to all owners. Each of those dials. Two thirds of the CPU went into dials that were closed unused, and nothing bounded them but 16 for each node and client.

The first guess was the memory of the location caches. The second was the resolver's lock, at which most goroutines stood. That is only where the queue formed: addresses without names collapse too.

## Fix

All pools of a process take turns to dial, 32 at a time, and a dial's time counts from its turn (`rpc/turns.go`). A turn ends with its dial, or after 10 ms and one trip through the run queue, so the process's own speed sets the pace.
While dials wait for turns, none is repeated and no tunnel is sought. And a writer whose turns end late does not lose patience with its relays.

| after the 15 s, one run each on a crowded machine | open files | the writers |
| --- | --- | --- |
| before | 20,000, the limit | had not come back when the run was ended, over a minute later; with 72 servers, after 200 s |
| turns alone, 72 servers | 9,000 | dialled little, but went direct and overloaded the servers |
| both | 7,600 | carried the rate again after about 15 s |

## Test

`rpc.TestBugDialsToManyNodesTimeOutInTheirOwnProcess`, and the others in its file. A fake clock has no run queue, so only the run above shows the pace on starved cores, and the rule on patience.

## Cost

Dials to silent nodes begin at 3,200 a second at most. So with a zone silent, a dial to a sound node may wait some tenths of a second.
