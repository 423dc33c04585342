# B543: only a direct rise from version 3 barred its masters

## How it showed

A review of the fix of [B448](2448-b448-a-long-paused-master-led.md) read that a master which stays paused through two upgrades could still lead.

## Cause

The key `elected-later` was written only on a rise from version 3 or less.

## Fix

Every rise to version 6 writes it.

## Test

`registry.TestBugOnlyADirectRiseBarsEarlierMasters`.

## Cost

One key in every upgraded cluster.
