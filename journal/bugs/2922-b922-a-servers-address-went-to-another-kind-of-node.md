# B922: a client failed for good once a server's address had gone to another kind of node

## How it showed

A server was stopped, and a storage node started at its address. A client that had been idle meanwhile then failed a scan with `this node has no method "read"`.

## Cause

That refusal is final, and casts no doubt on where the tablet is. So the client would go on sending the tablet's reads and writes there.

## Fix

For a client, a node that lacks one of a table server's methods is a server that cannot be reached. It looks the tablets up again.
Not covered, by reading: a former leader's address, and a storage node with TLS, which refuses a token first.

## Test

`client.TestAClientGetsOverAServersAddressGoingToAnotherKindOfNode`.

## Cost

None.
