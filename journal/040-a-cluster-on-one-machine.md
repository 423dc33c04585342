# A cluster on one machine: its ports, its children, and when it serves

## Problem

`tern up --port 0` must choose 19 ports for seven other processes. Tests run many such clusters at once, kill a node,
and start it again later by its `argv`. So a port has to stay free while its node is down, with nothing listening on it.
The cluster must also serve within 3 s, and leave nothing running when it ends.

## Options

For the ports, weighed on paper:

| | trouble |
| --- | --- |
| Bind port 0, close it, pass the number on | It comes from the range of outgoing connections, and any of those may take it while the node is down. |
| Pass open sockets to the children | Then `argv` alone cannot restart a node. |
| A random port below that range, and retry | Another cluster can still choose the port of a node that is down. |
| The same, and hold the *UDP* port of that number | Only our own clusters respect the claim. |

For the children: leave them in the terminal's process group, where Ctrl-C stops servers and stores at the same moment
and the servers cannot flush; or give them groups of their own, where killing the parent's group misses them.

## Choice

Random ports from 10000 to 32767, each claimed in UDP for as long as `tern up` lives. That needs no lock files, and the
kernel cleans up. The folder remembers the ports, since three masters know each other by address.

Children have their own process groups, and on Linux are killed when the parent dies. Each is started from a thread of
its own, because both that signal and the CPUs that a child inherits belong to the thread, not to the process.

All nodes start at once and wait for each other. A node that finds its port or folder taken tries for 2 s before it
complains: after `kill -9`, the old process may not have let go yet.

Seconds from the command to `cluster.json`, five runs each, on 32 cores with a load average near 20:

| masters | new folder | after SIGTERM | after `kill -9` | to stop |
| --- | --- | --- | --- | --- |
| 1 | 0.18–0.48 | 0.36–0.68 | 0.36–1.15 | 0.16–0.20 |
| 3 | 0.40–2.42 | 0.30–1.65 | 0.38–1.42 | 2.15–2.47 |

Creating a table and writing to it took at most 0.21 s more. The 2.42 s was one run; the other four were under 0.8 s,
and we have not found its cause. Three masters that stop together use up their 2 s of grace.

## Wrong guesses

None here. The one that made three masters slow to start is in [041](041-a-master-that-returns.md).
