# A copy that lags for a moment leaves no connection to a witness

## Problem

`sim.TestConnectionsOpenOnDemandAndCloseWhenIdle` failed in about one run of a hundred: a new server was connected to 8 storage nodes, and its logs need 6.
The trace showed two calls of `store.witness`. Since [named nodes witness a write](710-a-log-that-left-a-node-out.md), a third copy that is 5 ms late makes the server call them, and it kept those connections.

## Options

- Keep no connection to a witness. A copy that goes on lagging would then cost a dial, and a TLS handshake, for each write.
- Keep none for a segment's first three calls to each witness.
- Allow more connections in the test. That would loosen it.

## Choice

The second. The unchanged test then passed 925 runs of 925. It costs up to three more dials for each witness of a segment, which was not timed.

## Wrong guess

That witnesses are called only after a fault.
