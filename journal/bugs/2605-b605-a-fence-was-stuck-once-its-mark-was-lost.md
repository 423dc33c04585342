# B605: a dead server's tablets stayed unserved after an outside etcd was put right

## How it showed

An independent test of recent fixes restarted an outside etcd on old data as a server died, and then put the newest data back. The status said "incarnation 14 has not been declared dead" until the master was restarted (P10, P46).

## Cause

The leader marked the incarnation dead in the old data, and kept its term. In the newest data the seal was refused, and only that step was repeated.

If the mark was lost after the seal, the last step took "alive" for a sign that somebody else had finished. Nothing then looked at the incarnation until the list of servers changed.

## Fix

Both steps fail with `registry.ErrAlive`. The fence then ends, and the leader looks for dead servers afresh. It does not just repeat the mark, since in the newest data the server may have its lease.

The first fix failed once in 800 simulated runs: `Registry.Advance` also took a write whose condition had failed for success. It now reads the fate again.

## Test

`sim.TestBugAFenceIsStuckOnceItsMarkOfDeathIsLost` takes the mark back before the seal, and after it. `sim.TestBugAFenceTakesARefusedWriteForItsEnd` does so just before the last write. With real processes, the tablets served within 2 s in three tries of three.

## Cost

None.
