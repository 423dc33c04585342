# B512: a stock client without keepalive hangs when its gateway moves

## How it showed

The promise check gave a gateway a new address after a power cut. It was listed as K56.

## Cause

Nothing answers at the old address, so nothing resets the connection, and gRPC keeps it until TCP gives up.

## Fix

None is possible in a server: it cannot send from an address that it has left. A greatest age for connections would not help, since it is the server that ends them.
The manual's settings for Go had never been tried. With them a client is back within a minute. Those for the other languages remain untried.

## Test

`bigtable.TestBugOnlyAClientWithKeepaliveFindsAGatewayThatHasMoved`, whose half without keepalive is expected to fail.

## Cost

None.
