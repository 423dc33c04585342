# B293: `tern up` took more log than it could recover

## How it showed

An independent test of storage gave `tern up` a file system of 300 MiB. A large row was acknowledged and never flushed, and after a restart the table was not served.

## Cause

Each of the three storage nodes counted all the free room as its own.

## Fix

`tern up` has each count on one share of it, and leaves one for the masters. Nodes that are started by hand on one file system still need `--capacity`.

## Test

`bugs.TestBugScriptUpTakesMoreLogThanItCanRecover`.

## Cost

`tern up` begins to limit writes, and to pad its logs, with about 8 GiB free, where that was 2.
