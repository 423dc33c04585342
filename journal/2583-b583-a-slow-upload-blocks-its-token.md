# B583: one slow upload holds up a limited token's other large writes

## How it showed

An independent test of the gateways' fixes sent 5 MB at 1 kB/s under a limited token. A fast write of 5 MB beside it had no answer while it was watched, for under a minute.

## Cause

By reading, since the last change for B472 the slow upload has no deadline, and holds the token's only place for a large body.

## Fix

None has been tried.

## Test

None yet.

## Cost

None.
