# B721: a second MQTT session was let in if its key spelt the topic out

## How it showed

By reading. `--key '{@topic}#{time}'` and `--key 'fleet/{device}#{time}'` make the same rows of `fleet/+`, and both sessions ran. The one that is behind then undoes the other's corrections.
So did `north#{device}#{time}` for `north/+`, beside `{site}#{device}#{time}` for `+/+`.

## Cause

Sessions were rivals only if their templates were equal but for the fields' names.

## Fix

One template is matched against the other as a pattern. `{@topic}` stands for any levels that are fields or that a filter names. Another field stands for a field, or for a level that only the other's filters fix.
To refuse all templates that could yield one key would refuse an index such as `by-site-{site}#{time}`, since a device may be named `by-site-7`.

## Test

`bridge.TestBugAKeyThatSpellsTheTopicOutIsARival`, and a case of `ingest.TestBugASecondSessionForATopicIsRefused`.

## Cost

Text that equals a value in the JSON is still not seen, as in `acme#{device}` beside `{owner}#{device}`. Nor is a pair in which each has text where the other has a field.
