# B564: a bridge that was stopped at once skipped the check of case

## How it showed

An independent test of the bridges sent SIGTERM while a bridge's first read of the table's columns waited. It wrote `Speed` beside `speed`, and later bridges then took both.

## Cause

The signal ended that read, while writes go on for some seconds more. A failed read was taken for a token that may not read.

## Fix

A bridge that is stopped during that read writes and acknowledges nothing, so the broker delivers the messages again.

## Test

`bridge.TestBugABridgeThatIsStoppedAtOnceSkipsTheCheckOfCase`. A first form, with a real broker and a slow token, passed without the fix too.

## Cost

None.
