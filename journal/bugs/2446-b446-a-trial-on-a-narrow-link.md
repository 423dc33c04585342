# B446: a sound bucket behind a narrow link was refused

## How it showed

An independent test of the off-site copy ran `tern offsite start` over 1 Mbit/s. It gave up after a minute.

## Cause

Since [B423](2423-b423-a-bucket-that-limits-requests.md) the trial uploads 8 MiB, which did not count as progress.

## Fix

It does. Each request of the trial fails by itself once it stands still. A master's trial of `--bucket` has no deadline.

## Test

`sim.TestBugACopyStartsOverANarrowLink`.

## Cost

A `--timeout` must still allow for the 8 MiB.
