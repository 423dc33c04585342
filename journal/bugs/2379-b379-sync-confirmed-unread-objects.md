# B379: `sync` confirmed a point whose objects it had not read

## How it showed

The fix of [B207](2207-b207-a-point-with-a-lost-file.md) left it. Once a server had read 256 MiB, `sync` succeeded over a file with one flipped bit, and the restored table could not be read.

## Cause

`sync` waited for the reading only until the rate limit set in, or for 5 s.

## Fix

While a `sync` waits, rounds are thorough: servers read at full speed, and a part counts only when each of its objects has been read since the call. The wait for the burst is gone.

Comparing ETags would be cheap, but a store keeps them beside the bytes, so they do not show what its disks have damaged.
As before, a source that does not answer holds up no `sync`: the files that a restored table has yet to fetch then count by their pin. [B447](2447-b447-sync-confirmed-unfetched-files.md) ended that.

## Test

`sim.TestBugASyncReadsALargeCopyThrough`.

## Cost

Each `sync` downloads the whole point, and takes as long. The order and its reply each have a new optional field.
