# B465: two disks that undo a write are believed

## How it showed

It is what B393 left, and the simulation shows it. At a power cut two disks undo a write, and the third node stays away. The old value is served, and the status only names the disk that it has yet to read.

## Cause

Neither disk shows a sign of the loss.

## Fix

**Given up,** for B393's reason: they hold the same bytes as if the write had never been sent, and then the cluster must serve.
To wait, as for B460, would mean that no cluster of three serves after a power cut until all three are back.

It is a stated limit: see [1153](../1153-no-wait-for-every-machine.md). The write is kept and reported when the absent node returns. The seal has recorded a tail, so the node keeps its copy as a `.kept` file.

## Test

`sim.TestAWriteThatTwoDisksUndoIsKeptAndReported` asserts that.

## Cost

None.
