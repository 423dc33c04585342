# B166: A long refusal lost its code, and a deep filter's blamed the version

## How it showed

For a swapped range of 4 KiB keys, Python got `INTERNAL` or `RESOURCE_EXHAUSTED`. The Go client's filter, 200 deep, was told to "check that both ends run the same version".

## Cause

A status travels in trailers, of which gRPC's C library takes 8 KiB. And every request that could not be decoded got the same advice.

## Fix

The gateway keeps the first and last 512 bytes of any message. A request that passes a limit of the decoder is told that it is too deep or too long, which covers rules and lists too.

## Test

`translate.TestALongRefusalFitsInTrailers`, `clustertest.TestWhatIsNestedTooDeeplyIsRefusedAsSuch`.

## Cost

The middle of a long message is lost.
