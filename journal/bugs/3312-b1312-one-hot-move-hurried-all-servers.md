# B1312: the move of one hot tablet set hundreds of others going

## How it showed

In a run of the main job on 600 servers, 2,212 tablets moved in the first six minutes. Under the steady load most went in bursts of 100 to 300, from 50 to 130 servers at a time.
The typical one had a load of 350, and left a server with 8,000 for one with 4,000: about a hundredth of a core. Most bursts came within 10 s of the move of a tablet with a load of over 10,000.

## Cause

After a hot tablet has moved, the balancer acts for 10 s on load that has not lasted, so that a hot range is spread at once. That held for all servers.
A dashboard makes a tablet that hot every few seconds somewhere among 600, and many are always out of line for a moment, above all while writers catch up.

## Fix

Only the two servers of that move are hurried. They can still give to any other.

## Test

`balance.TestBugAHotTabletsMoveLeavesThePassingLoadOfOtherServersAlone`. The run on 600 servers was not repeated for this entry.

## Cost

None was seen.
