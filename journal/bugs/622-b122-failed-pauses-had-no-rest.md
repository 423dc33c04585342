# B122: pauses that fail followed one another without a rest

## How it showed

In the simulation, a server kept its lease while its other calls to etcd took 3 s, and one of its tablets was to move. A write waited 9 to 24 s, in five runs. Without the move it waited 15 ms.

## Cause

Every flush ends with a read of etcd. The limit of a pause doubles while attempts miss it, and so came to exceed that read's timeout. The last flush then failed within the limit.
Only an attempt that misses the limit is followed by a second of rest, so the master's next order paused the tablet again at once.

## Fix

Every attempt that fails after it has stopped writes for a quarter of a second is followed by the rest.

## Test

`sim.TestBugPausesThatFailFollowWithoutARest`.

## Cost

A change of a tablet that has failed slowly is tried again a second later.

## Second review

In 75 simulated runs, a move, a split, a merge, a drop or a server's stop met slow or lost calls to etcd, lost writes to the catalog, lost orders to open, or failing syncs of files, each taking 0.2, 1.1 or 3 s.
No answer was wrong. With two exceptions, no write waited over 1 s longer than one such call. A drop whose write to the catalog was lost kept writes waiting until the fault ended, as docs/tablets.md says.
A stopping server whose flushes all failed left its tablets unserved until then too. In ten of the 15 stops, the server exited with a write unanswered.
