# B478: Deleted retained readings returned in four more ways

## How it showed

An independent test of the bridges' fixes restarted a new standby, gave one another address of its broker, gave a bridge another's filter, and removed a session at the broker. Each put back deleted readings.

## Cause

B223, B417 and B441 each had a mechanism for one way in which a retained message comes again. That of B417 was in memory only, went by address, and covered only a session's first start.

## Fix

One rule replaces them: a retained message is written only under the first subscription to its topic, and is otherwise compared. A bridge records its subscription before it subscribes, in a history that outlasts the sessions.
Subscription IDs, and the fields `granted_in` and `widened`, are gone.

## Test

`ingest.TestBugNoLaterSubscriptionPutsBackARetainedReading`.

## Cost

More letters that need `--overwrite`: for what is retained before a bridge returns to a broker that has lost its session, and at a second broker whose bridge has another name or the same address.
A wider filter leaves letters where it dropped messages. A session that begins anew at a new address still looks like a namesake at another broker, and writes what is retained.
