# Idle storage nodes and logs, cold starts, and open files

## Problem

An idle storage node took over 1% of a core, and each log woke 12 times a second. In a cold start, every storage node checked with etcd for each new server,
and every server built a view for each storage node. Every read opened and closed its file.

## Options

A profile of 30 idle storage nodes had most of their time in `tuning.lullMonitor` and the runtime's monitor, which that keeps awake. Most of the rest is the check with etcd each second, and the lease.

- Lull the monitor only while messages are frequent.
- Check with etcd less often. That check bounds how far the masters' records can go back unnoticed, so it stays.
- Ask for all of a cold scan's ranges in one call. Different files are on different volumes, so that would help only a cluster of three. It was not built.

## Choice

| change | before | after | measured |
| --- | --- | --- | --- |
| The monitor is lulled from 32 messages a second | 1.04% of a core for an idle node | 0.43% | 30 nodes for 10 s, once each |
| Sorted files stay open, up to an eighth of the descriptors | 11.6 to 15.5 µs for 24 KiB from the page cache | 1.8 to 2.2 | `BenchmarkReadFromThePageCache`, three runs on a busy machine |
| A log with three good copies that owe nothing has no timer | 12 wake-ups a second | none | by reading |
| After 16 changes of servers in a row, a storage node checks for at most one a second | a check for each | | not measured |
| Views are 10 ms apart for each 32 storage nodes | a view for each change | | not measured |
| The ends of logs that are kept are at least twice the incarnations | 2,048 | | |

## Wrong guess

That the storage node's own timers were its idle cost. They fire once a second.
