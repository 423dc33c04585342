# B363: A paused master of version 3 led after the upgrade

## How it showed

An independent test of the operator's tools paused the last old master of a cluster with an outside etcd. The version rose. That master later led, and dropped a table's size limit.

## Cause

An outside etcd has no record of a master without a lease, and version 3 reads the cluster's version only when it starts.

## Fix

A master remembers those of version 3 that it has seen, and the version waits for them. One that stays paused from before every other master's restart is still missed.

## Test

`accidents.TestBugTheVersionRisesBesideAPausedMasterOfVersion3`.

## Cost

If such a master is retired during the upgrade, the others need a restart before the version rises.
