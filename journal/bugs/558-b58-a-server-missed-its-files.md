# B58: a server that reached no copy of a file kept its tablet

## How it showed

With six storage nodes, a server was cut off from the three that had a tablet's file. It wrote its log to the other three, and every read of the tablet failed for as long as the cut lasted.

## Cause

Only a log gave up when it was cut off.

## Fix

When every running node of a volume has been late or has failed for a read, the server calls them each second, and reports them while none answers. `cutoff` has up to four other servers call
those nodes. If most reach one, for five rounds, the server is fenced, and gets no tablets until it reaches one too. As with every verdict, nobody is fenced if most servers seem cut off.

## Test

`sim.TestBugAServerThatMissesItsFilesKeepsItsTablet`, and for the opposite `sim.TestStorageNodesThatNobodyReachesCostNoLeaderAndNoReader`.

## Cost

All the server's tablets are recovered elsewhere, not only those with files on that volume. A file in the bucket is not covered.

## Second review

Attacked in the simulation, and not broken. For two minutes at most, reads met slow disks, slow or paused storage nodes, a slow server and a slow leader. Nobody was fenced, and no leader resigned.
A server that is short of cores was not tried.
