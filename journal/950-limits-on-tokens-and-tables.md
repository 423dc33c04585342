# Limits on tokens and tables ride on the master's polls

## Problem

One customer could take most of a server, or fill the disks. A token needs a limit on rows and bytes a second, and a table one on its size, through every API, on up to 600 servers, at no cost to callers without limits.

## Options

Where a rate is enforced:

- **In each gateway and client.** A native client can leave that out.
- **At the table server.** Gateways already call it with their caller's token, so one place covers every API. A relay counts the writes that it passes on, since their owners see only the relay.

How servers share one limit:

- **Each allows the whole limit.** The limit would then grow with the cluster.
- **Each allows an even part.** A table on one server of 600 would get a 600th.
- **Servers lease allowances from the master.** That is a new call, and callers would stop with the master.
- **Each reports its demand, and the master answers with one share for each token.** Servers that are in debt get equal parts of what the others leave.

## Choice

The last of each: [quotas.md](../docs/operating/quotas.md) has the rules. A table's size goes the same way: servers report their bytes of the tables that have limits, and hear the sums.
A full table closes its families to puts by the check that a drop already uses. A call without limits costs one look at its context, and a write one look at a map.

- A call is admitted whatever its size, and leaves a debt. Otherwise a batch larger than a second's limit could never go.
- A refusal is `Busy` with no delay named, which every client already waits out. So the caller is slowed and sees no error.
- An answer to a limited read ends after a tenth of a second's limit. At 1,000 rows a second, one of 8 MiB would have left a debt of minutes.

With a fake clock and reports each second, four servers hold a token to within 5% of its limit, as do three under uneven load (`TestATokensRateHoldsOverAllServers`). It has not been run on a large cluster.

## Wrong guess

That admin rights on a table could include its limit. The customer usually has those.

## Tests

`TestAlertsAndDocumentsNameTheMetricsThatExist` required that no label names a table. It now allows that for the label `table` of `tern_table_…`, and nowhere else.
