# B98: Scans that were stopped early leaked the gateway's budget

## How it showed

After about 4,000 scans that were stopped early, the gateway hung up on a healthy caller, and left its increments unknown.

## Cause

gRPC drops a message that it is given just as its stream is reset, and never gives the buffer back. The call kept its place and its bytes for as long as the connection lived.

## Fix

Each message is counted by itself, and is written off if its stream has ended by the time that gRPC has taken it. Earlier messages stay counted.
To write off all of a cancelled call would let a caller that never reads its socket pile up answers that nothing counts.

## Test

`TestBugCancelledScansLeakTheGatewaysBudget`, `TestOnlyTheMessageThatMeetsAResetIsWrittenOff`.

## Cost

One small allocation for each message (not measured).

## Second review

By reading, and by repeats of `TestThousandsThatNeverReadNeitherFillMemoryNorStarveOthers`, whose peak stayed under 1,260 MiB.

A further reviewer ended 128,000 scans early, 16 at a time on one connection, against a stand-in for the cluster that sent messages of 1 byte to 256 KiB. They ended by a cancellation
after some messages, by one before any was read, by one at a random moment, and by a deadline. Afterwards no call was left in the gateway's books, and it had never hung up.
