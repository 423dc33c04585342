# B447: `sync` confirmed files that it could not read

## How it showed

The fix of [B379](2379-b379-sync-confirmed-unread-objects.md) left it. While a restored table's unfetched files could not be read, `sync` confirmed a point that needed them.

## Cause

A failed read of a source's file counted as a scrub, so that new writes could be confirmed meanwhile.

## Fix

The exception is gone. Points are still taken, and only `sync` waits.

## Test

`sim.TestBugASyncConfirmsNoUnfetchedFileThatItCannotRead`. Four tests got their point from such a `sync`. They now require that it fails and that the point is taken, and go on as before.

## Cost

`sync` fails while those files cannot be read.
