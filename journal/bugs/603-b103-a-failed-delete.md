# B103: a delete that failed on one node stopped collection, or made a repair endless

## How it showed

One node's file system turned read-only, and the logs of dead servers stayed on the sound nodes. After one failed unlink of a spare copy, a drain never ended.

## Cause

The collector ended its round at any error, before the logs and the later spans. A node took a file out of its inventory before the unlink, and did not put it back.
When the volume returned, the keeper saw the copy as missing, and the mend found it sound and did nothing.

## Fix

A node lists a file again if its unlink has failed and it is still there, and goes on with the rest of the request. The keeper goes on with that node's other files unless it is silent.
The collector finishes its round, and then reports the copies that are left over.

## Test

`sim.TestBugReadOnlyStoreStopsTheCollector` and `sim.TestBugFailedDeleteMakesARepairEndless`. Both failed before.

## Cost

A node that cannot delete is asked for all its garbage in each round, and not only for the first 16 files.

## Second review

Only read, and its tests run. Nothing was found. A round still ends early while the masters' records cannot be saved ([B20](520-b20-accept-loss-lost-tables-and-segments.md)), when nothing could be deleted anyway.

A further reviewer ran 30 simulations under load, with compactions, drains that were called off, and a killed server. Two thirds of the unlinks on two nodes failed or came 8 s late, or half of all requests to delete were lost.
Each time every answer was right, `tern check` passed, a last drain ended, and the dead server's logs went.
