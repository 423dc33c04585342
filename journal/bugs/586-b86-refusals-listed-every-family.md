# B86: Refusals that listed every family took gigabytes

## How it showed
Two writes of 39 bytes, each of 100,000 entries in missing families, took a server past 3 GB. So did large loads with a misspelt family.

## Cause
Each entry got an error of its own, which listed all the table's families.

## Fix
The list stops at 200 bytes. Entries with the same message share one error. After 256 different ones, the rest of a write's refusals keep their kind and share a general message.

## Test
`TestBugRefusalsSwell` and `TestBugRefusalsListEveryFamily`.

## Cost
A write with over 256 different faults is not told all of them at once.

## Second review
The entries that a gateway refuses itself still had an error each: a request of 234 KiB held 9.4 MiB until its answers were read. They now share errors as a server's do.
`TestEntriesThatTheGatewayRefusesHoldLittle` fails without that.

With the server's fix taken out, `TestBugRefusalsSwell` took it to 3,459 MiB.
