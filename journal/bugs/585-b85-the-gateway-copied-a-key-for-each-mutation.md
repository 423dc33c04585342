# B85: The gateway copied a key for each mutation, and no budget counted that

## How it showed
Requests of 238 KiB, each with a key of 4 KiB and 60,000 mutations, took a server past 3 GB. Any token would do.

## Cause
Each mutation becomes a cell with its row's key. The budgets counted only the bytes and the fields that arrived.

## Fix
Before a write is decoded, the gateway adds up the copies that it will make. If they outweigh the request, they are charged to a budget of 32 MiB. One that needs over half of that goes alone, so the largest legal write still works.
A conditional write and the reply to an increment or an append no longer carry the key in each cell.

## Test
`TestBugGatewayCopiesKeyForEachMutation` and `TestBugGatewaySwellsLongKeys`.

## Cost
One more pass over the tags of each write at the gateway: not measured. No client read the keys that the reply has lost.

## Second review
Rights were judged only after decoding, so a token without any could keep other large writes waiting. The gateway now finds the table's name in a data request that has,
or would copy, over 16 KiB, and judges the token first. `TestBugGatewayDecodesLargeWritesBeforeRights` fails without that. It costs such a request one more look-up of its token,
and one more pass over its tags unless the token has the right on all tables: not measured. Administrative requests and those on the native port are still decoded first, within their budgets.

Without the budget, `TestBugGatewaySwellsLongKeys` took a server to 3,460 MiB. Its token is now refused before that matters, so `TestBugGatewaySwellsAWritersLongKeys` sends the same with the right to write: 1,246 MiB at most in six runs.
