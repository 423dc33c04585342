# B212: An acknowledged setting vanished in a recovery

## How it showed

An independent test of the known suspects turned `trust-ntp` off, killed all nodes, and recovered from a folder that lacked the change. The cluster served with it on.

## Cause

Only changes to tables, backups, tokens and the off-site copy were stamped and saved.

## Fix

`leader.durably` does that for settings, instance names, drains, releases, `forget-store`, `forget-disk`, `accept-loss` and `confirm-recovery` too. The repairs among those still succeed without it while most storage nodes are down.

## Test

`sim.TestBugSettingsDrainsAndInstancesAreAcknowledgedUnsaved`.

## Cost

Each such command waits for two saved copies.
