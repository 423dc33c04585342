# Wide writers keep to relays

## Problem

Whatever a relay did not apply went direct. That is right for one writer. But most causes befall all writers at once, and each then connects to each server.

- With 256 clients in one process, `tern bench scale --disturb kill-relay` passed the limit of 20,000 open files. The dead relay's shares went direct. So did every share for a server that had taken some of its tablets, since the writers' clock samples were older than those.
- On 1,000 nodes, 2,000 writers started together. Their first readings took over 200 ms, so they went direct, at 38,000 dials a second. That kept the readings late, and the cluster never recovered.

## Options

| | |
| --- | --- |
| Close the connections of such writes | That bounds the files, and makes more dials. Kept only for questions about lost shares. |
| Bound each client's direct calls in flight | Reasoned: 2,000 clients with 16 each would still dial as fast as the cluster allows. |
| Never go direct | A client that is far away, or in a cluster that is being upgraded, could not write. |
| **Try a relay again, and wait for one if the write is very wide** | Kept. |

## Choice

- The shares of a failed relay, and the questions about them, go through its deputy. A write that was wide stays so when only a few of its rows are left.
- A refusal brings the owner's assignment epoch. If that is why the share failed, it is relayed again at once.
- A client asks a group's first four servers for readings, 300 ms apart. With a zone down, one group in nine has lost both of its first two.
- A write for 30 servers or more waits up to 5 s for a relay, and for three readings if only its owner is missing. It does not if its deadline is within a second, or a server has no relay calls.

It costs a client that is over 300 ms from the cluster one wait of 5 s.

With 60 servers and 256 clients, `--disturb kill-relay` now ends, and loses no row (5105f5195, one run). The relay's tablets were back after 1.17 s. Meanwhile the other rows' batches took 204 ms at the median, and **436 at worst.**

In a cluster of 70 servers or more, writes have since been made to wait longer still: see `internal/client/crowd.go`.

## Wrong guesses

- That the lost shares were the burst. Sending them through the deputy took 128 clients' files only from 8,100 to 7,400, where they had 2,600 before the death. Counting dials by method showed the stale epochs, and then the look-ups.
- That 600 ms was enough to wait for any missing owner. If the relay itself is slow, all its owners go missing together. `sim.TestAVeryWideWriteWaitsForSlowRelaysButNotForEver` failed in four runs of twelve.
