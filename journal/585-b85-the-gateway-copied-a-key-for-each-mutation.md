# B85: The gateway copied a key for each mutation, and no budget counted that

## How it showed
Requests of 238 KiB, each with a key of 4 KiB and 60,000 mutations, took a server past 3 GB. Any token would do.

## Cause
Each mutation becomes a cell with its row's key. The budgets counted only the bytes and the fields that arrived.

## Fix
Before a write is decoded, the gateway adds up the copies that it will make. If they outweigh the request, they are charged to a budget of 32 MiB. One that needs over half of that goes alone, so the largest legal write still works.
A conditional write and the reply to an increment or an append no longer carry the key in each cell.

Rights are still judged afterwards, by the server. A token without them can keep other such writes waiting, but not take more memory.

## Test
`TestBugGatewayCopiesKeyForEachMutation` and `TestBugGatewaySwellsLongKeys`.

## Cost
One more pass over the tags of each write at the gateway: not measured. No client read the keys that the reply has lost.
