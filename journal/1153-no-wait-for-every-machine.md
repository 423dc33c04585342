# No wait for every machine after a power cut

## Problem

In B464 and B465, disks undo their syncs while the only other machine that knew of a write is away. The disks in sight hold the same bytes as if the write had never been sent.

## Options

1. Wait for every machine after each power cut. That stops sound clusters for the sake of broken disks.
2. Serve, and keep and report the write when the machine returns.

## Choice

The second, as a stated limit of P47. The tests bring the machine back at once, after four minutes of writes, flushes and collections, and after it has been given up and replaced. Each time the write's bytes are on its disk four minutes later, and the status names the node. No code had to change.

In B464 the write is kept until a person runs `tern confirm-recovery`, so the node's folder must be saved before that.

`sim.TestBugASegmentThatOnlyTwoNodesCanKnowOfIsLost` is now `TestASegmentThatOnlyAnAbsentNodeKnowsOfIsKeptAndReported`, and `sim.TestBugTwoDisksThatUndoAWriteAreBelieved` is `TestAWriteThatTwoDisksUndoIsKeptAndReported`.

## Wrong guesses

That the sweep would delete B464's segment, of which no record tells. The node objects to the masters' records first, which holds all deletes.
