# B478: Deleted retained readings returned in four more ways

## How it showed

An independent test of the bridges' fixes restarted a new standby, gave one another address of its broker, gave a bridge another's filter, and removed a session at the broker. Each put back deleted readings.

## Cause

B223, B417 and B441 each had a mechanism for one way in which a retained message comes again. That of B417 was in memory only, went by address, and covered only a session's first start.

## Fix

One rule replaces them: a retained message is written only under the first subscription to its topic, and is otherwise compared. A bridge records its subscription before it subscribes, in a history that outlasts the sessions.
Subscription IDs, and the fields `granted_in` and `widened`, are gone.

At first the rule left out bad messages. An independent test of the fix replayed their letters, deleted the readings and widened the filter, and a second replay put them back. Now such letters need `--overwrite` too.

## Test

`ingest.TestBugNoLaterSubscriptionPutsBackARetainedReading` and `ingest.TestBugAWiderFilterDoesNotLetAReplayPutBackAReading`.

## Cost

More letters that need `--overwrite`: for what is retained before a bridge returns to a broker that has lost its session, and at a second broker whose bridge has another name or the same address.
A wider filter leaves letters where it dropped messages. A session that begins anew at a new address still looks like a namesake at another broker, and writes what is retained.

## What is left

The same test found three more cases. The first two came with this fix. No cure has been tried.

Let a bridge write retained readings under `fleet/+`, and delete them. Restart its session with `fleet/#`, and with `{device:text}` for `{device}`. All return.
`historyFor` goes by the mapping's text, so it drops the session's earlier subscription though the rows are the same.

Let mosquitto save a session, add a filter, and delete the retained readings that it brings. Kill the broker and start it. All return.
It has the session without that filter, and sends them again. The history still shows a first subscription, and the trail has other packet IDs.

Let a bridge set aside 1,500 bad retained messages between good ones, and widen its filter. It exits with 1.
They come again in one run, and `setAside` counts them towards `--max-bad`. Nothing is lost, and `--max-bad 0` turns the count off.
