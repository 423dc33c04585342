# B568: servers call a member of etcd that is slow towards its peers

## How it showed

It is what [B485](2485-b485-reads-wait-while-a-slow-master-leads.md) left, and was read in the code.

## Cause

The client of etcd judges a member by its status, which the member gives without asking its peers.

## Fix

None yet, and none was built. A read in the roll call would show the slow member. But no member answers one while etcd's leader is frozen, so the roll call would be slowest just when leases depend on it. It needs a second stage that runs after the first has taken effect.

## Test

`etcd.TestBugAMemberThatIsSlowTowardsItsPeersStaysInUse`, with mock members, which is expected to fail.

## Cost

None.
