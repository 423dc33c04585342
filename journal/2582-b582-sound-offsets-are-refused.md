# B582: an upgraded Kafka bridge refuses sound offsets

## How it showed

An independent test of the gateways' fixes upgraded a bridge that had written all. It exited if a row had a newer reading from another partition, or a partition had only a bad message.

## Cause

By reading, the check that fixed B425 allows neither for superseded readings nor for letters. It stays, since B425 lost messages.

## Fix

None has been tried.

## Test

None yet.

## Cost

None.
