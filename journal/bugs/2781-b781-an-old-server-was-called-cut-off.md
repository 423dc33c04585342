# B781: the status took a server of an earlier version for one that is cut off

## How it showed

By reading the tests that cluster version 7 changed. `accidents.TestSleepersOfVersion1WakeBesideAnOutsideEtcd` had demanded "server2 is too old", and now only "server2".
The status said "server2 is cut off … check its network and firewall". No release had this.

## Cause

The line that named the version went with the rolling upgrade. But an outside etcd still gives a lease to a server of version 1 that wakes, and the master's calls to it fail.

## Fix

The status first looks at the server's version, and says to restart it with the new program.
A storage node of version 1 in that place is still shown as one that holds its lease and does not answer, with the advice to check its firewall or stop it.

## Test

That test demands the whole sentence, and fails without the fix.

## Cost

None.
