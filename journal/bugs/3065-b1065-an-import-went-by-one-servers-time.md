# B1065: an import went by one server's time

## How it showed

`TestBugAnImportFallsBetweenThePutsAroundItWhateverItsClock/1h0m0s` failed once on full cores: the import's cell was older than a put of 2 ms before. It then passed 240 times, and 100 more.

That case sets the clocks of the masters and servers an hour ahead, and not those of the storage nodes, which outvote the first master. So the cluster's time goes back to the true one, as we saw by asking for it. In the other two cases it stays with the servers.
Every server's wall clock then counts as wrong, and each goes by the master's polls. So each is late by its own quickest poll, which on full cores can take milliseconds.

Real clusters have the same fault with sound clocks, since a server stamps by its wall clock while that is within 2 s. With servers 0.3 s apart, the new test failed three times of three.

## Cause

The import asked only the catalog's server for the time, and puts are stamped by their tablets' servers. B397 recorded that as a cost, and its test assumed it away.

## Fix

An import that may choose timestamps asks every server (`Client.TimeBounds`), at its start and every second. It stamps by the fastest, and writes once the slowest has reached that.

To make the followers agree more closely would only have made the failure rarer. To ask just the table's servers would need a list of all its tablets.

At first it left out a server that was silent or had just gone, and so could still be older than that server's last puts. Now the bounds are then as wide as servers can differ, 3 s either way (`clock.MaxLead`).
The catalog's server says whether one has just gone: from when one leaves its list until 3 s after a leader's record shows that it is fenced. It says the same after its own start, unless the cluster is new, and while its own lease is overdue.

Two other ways were weighed. To wait until the silent server answers would stop every import, of any table, while one server is cut off and no master leads. To read the tablets' last timestamps would need all of them to be served, and would not bound the puts that come after the import.

When the bounds narrow again, a chunk that was stamped by the wide ones must still wait for the slowest server. So a chosen timestamp is waited for, for up to 6 s. This fix caused [B1231](3231-b1231-a-resumed-import-outranked-a-later-put.md) and [B1232](3232-b1232-a-restart-ended-an-import-at-max-future.md).

A server that only the importer cannot reach would keep the bounds wide for good. So the catalog's server asks it instead. That path is tested on the server's side, but not with a real cut.

## Test

`transfer.TestBugAnImportFallsBetweenThePutsOfServersWhoseClocksDiffer`. B397's test is unchanged.
`transfer.TestBugAnImportFollowsThePutOfAServerThatItCannotAsk` stops or kills the server whose fast clock has just stamped a put.

## Cost

One call a second to each server, and a wait for the servers' difference before the first write, or each of a stream's. While a server is silent, and for about 4 s after one has stopped or the cluster has restarted, that wait is 6 s.
