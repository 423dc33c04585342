# B157: a few seconds of stale DNS stopped a client for good

## How it showed

Two servers restarted with each other's IP addresses, as pods can, while a running client's DNS still had the old ones. The client had written nothing 200 s after its DNS
was right. Two storage nodes that swapped addresses stayed `DOWN` for all of the 330 s that were watched.

## Cause

The pool kept connections by name. The wrong node refused politely, so the connection went back into the pool, and the retries kept it from going idle. Nobody dialled again.

## Fix

A connection belongs to the process that it reached. A node names its process in the answer to `timeline`, which already went ahead of a connection's first call, so that costs no message.
A connection whose process differs from that of the newest connection to the address is not used again. When a node that is called by name has refused calls for a second,
the pool dials once in the background, at most every 2 s, to see who is there now.

| option | verdict |
| --- | --- |
| Close a connection after any "not serving" | Every move of a tablet would cost each client a TLS handshake on its path, and nodes ration those. |
| Give every connection a limited life | Healthy clusters pay for ever, and the outage lasts as long as that life. |
| Resolve the name again, and compare IP addresses | Wrong for a name with several addresses, behind NAT, and for a new process at the same address (B158). |
| Have the caller name the node that it wants | Callers know only addresses. Every record that has one would need a name too. |

The first version rechecked only after refusals of whole calls, and the test still failed: a server refuses the entries of a write inside a successful reply. The client now reports those.

## Test

`bugs.TestAClientOutlastsStaleNames`, `rpc.TestACallerLeavesTheWrongNodeOnceItsNameIsRight`, and `rpc.TestRefusalsByTheRightNodeCostFewDialsAndNoConnection` for false alarms.

## Cost

One dial every 2 s from a caller whom a named node keeps refusing. A lock when a connection opens or closes, and none on a call that succeeds.
