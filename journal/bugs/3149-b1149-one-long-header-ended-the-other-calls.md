# B1149: one long header ended the other calls

## How it showed

An independent test against RFC 9113. A header of 33,000 bytes ended the whole connection, though up to 64 KiB should cost only its own call.

## Cause

The decoder's limit on one string was that on all the headers, and to pass it is an error of the connection.

## Fix

The limit is now what a block of 64 KiB can unpack to.

## Test

`grpcconn.TestACallerThatBreaksTheProtocolIsToldSo`.

## Cost

None.
