# Shuffle, or shared files

## Problem

Bigtable sorts a dead server's log into shared files, and RAMCloud sends it to the new owners. Our layers have no sequence
numbers, so the first looks natural: a worker flushes for the dead server, and tablets adopt the slices with no replay.

## Options

Both were built on the same sorting and merging code ([090](090-recovery-is-a-merge-sort.md)).

- **Shuffle.** Sorted runs go to the tablet's heir, who merges and writes them.
- **Shared files.** Each survivor takes one stretch of the log, and writes it out for all tablets. Only the names of slices
  cross the network. This is commit 25e2bff, which says in `master/assign.go` how to switch it on.

2,000 tablets, cores of its own for each survivor, on a shared machine. One run each, with every row verified:

| log | survivors × cores | shuffle | files in a read | shared files | files in a read |
| --- | --- | --- | --- | --- | --- |
| 2 GB of readings | 2 × 2 | 6.0 s | 1 | 6.5 s | 2 |
| 2 GB of readings | 5 × 2 | 4.1 s | 1 | 4.6 s | 5 |
| 2 GB of readings | 7 × 2 | 4.2 s | 1 | 5.1 s | 7 |
| 6 GB of readings | 7 × 2 | 6.7 s | 1 | 7.1 s | 7 |
| 3 GB of 1,000-byte values | 2 × 4 | 9.0 s | 7 | 12.2 s | 12 |

## Choice

The shuffle. It won every run, though some by little more than this machine's noise, and the other reasons agree:

- With shared files a tablet gets at least a slice from every worker. More survivors make reads worse, and past about ten
  they force a merge of everything. With the shuffle, more survivors mean fewer slices.
- No tablet serves until the slowest worker has finished, and nothing is committed before then. A second death loses
  all the work.
- The collector rests on a file entering the catalog by its writer's own commit. A worker that dies after naming its
  slices leaves files that nobody shields and somebody may yet commit. The trial left that hole open; closing it takes a
  new protocol, where the shuffle needs none.

Shared files send each byte out of a server three times, not four. That may count where the network is the limit, and
we have not measured it there.

## Wrong guesses

Skipping the transfer saves no CPU that we could see: 19.5 s against 18.7 with two survivors, and 33.4 against 27.3 with
seven. A sorted run is small, and sending it costs less than writing many little sections.
