# B569: a server that was frozen through an upgrade logged nothing (K42, K69)

## How it showed

`accidents.TestTheNextVersionRollsIn` failed once on a crowded machine: the thawed server logged nothing for 60 s. That run was not reproduced.

## Cause

The code has one such silence. A server learns that its lease is gone, or its version too old, only from an answer of etcd. While none came, neither the lease nor the check of the masters logged anything, however long it lasted.
Whether that server got no answer, and why, is not known.

## Fix

A running node logs why it waits once the masters have not answered for 20 s.

## Test

`continuity.TestBugARunningServerSaysNothingOfMastersThatDoNotAnswer`.

## Cost

A line every 5 s from each node during a long outage of etcd.
