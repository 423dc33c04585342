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

## Three more cases

The same test found these. The first two came with this fix.

- A wider filter with `{device:text}` for `{device}` put deleted readings back. The history went by the mapping's text, and now goes only by its family. So a bridge with a truly other key gets letters too.
- So did a killed broker that returned without the newest filter. A retained message that follows the answer to a subscription is now only compared, unless that connection has changed the filters.
  If a first subscription is cut off with more retained messages left than the broker sends at once, the rest become letters.
- Bad retained messages came again in one run, and `--max-bad` ended the bridge. They no longer count.

The tests are `ingest.TestBugNoRetainedReadingReturnsWithARespeltKeyOrALostFilter` and `ingest.TestBugBadRetainedMessagesThatComeAgainEndNoBridgeAndChangeNoLetter`.
A filter that is added at the very start at which the broker has lost another looks like two brokers at one address (B479, B492), and what is retained is written.
