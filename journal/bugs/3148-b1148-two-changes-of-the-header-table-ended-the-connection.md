# B1148: two changes of the header table ended the connection

## How it showed

An independent test against RFC 7541, whose section 4.2 has an encoder send both the least size and the last. The gateway ended the connection. No stock client was seen to do so.

## Cause

The library's decoder takes a second change only if its table is empty.

## Fix

A first change is given to it as a block of its own. One that is cut between two frames is not, and still fails.

## Test

`grpcconn.TestBugHeadersMayBeginWithTwoChangesOfTheTablesSize`.

## Cost

None.
