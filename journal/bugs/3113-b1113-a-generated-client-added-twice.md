# B1113: a generated client added twice

## How it showed

An independent test against the clients' own sources. `bigtable_v2.BigtableClient` added 5 to a sum, and its connection broke before the answer came. The sum was 10.

## Cause

Generated clients take their retry policy from Google's API definition. In Python's, which we read in full, that repeats `MutateRow` and no other write. They send no attempt number and no cookie. The gateway refused only old Go clients.

## Fix

A `MutateRow` that adds to a sum is refused if its `x-goog-api-client` names `gapic/`, and the caller neither returns cookies nor is Python's data client, which turns the retry off. The error advises `MutateRows`, which these clients never repeat. The rule is for all languages, but only Python's was run.

**What is left,** by reading: the data client writes its name into `DEFAULT_CLIENT_INFO`, which it shares with the generated one. So in a process that has made both, the two send the same headers, and the generated one is not refused.
The only cure that we see is to refuse the data client's `mutate_row` too, which is the usual way to add from Python and is sound.

## Test

`bigtable.TestBugAGeneratedClientAddsNothingThatItWouldRepeat`.

## Cost

Such additions must move to `MutateRows`, even if the program has turned the retry off.

## A second attempt at the rest

Both clients of google-cloud-bigtable 2.52.0 sent one addition from one process to a server that printed its calls. The requests and all headers were the same bytes.
Only the deadlines differed, with 20 s for the data client and 60 for the generated one. With `timeout=20`, which keeps the retry, nothing did. Neither sends an idempotency token.

So the generated client's retry is the same call as the data client's second addition, which must count. No gateway can be right in both cases. A rule on the deadline would only make the bug rarer, and would refuse a data client with a longer timeout.
To refuse both would break the programs that follow the manual. It stays open.
