# B5: batched puts with the server's time replaced each other

## How it showed

A bulk writer was given puts to one cell with `ServerTime`, 20 ms apart, while the row's server was recovered. All 100 were acknowledged, and 94 were there.
The puts of one `Batch`, and those of several callers that shared a call or were retried together, merged in the same way.

## Cause

A call becomes one log record, which has one timestamp. Two calls that reach a server in one millisecond got one timestamp too.

## Fix

- A `Batch` notes when each such put was added. The client never sends two puts to one column in one call if they were made a millisecond or more apart
  (`client/versions.go`). The later one, and the rest of its row, follow when the call has ended. Callers whose puts would collide do not share a call.
- A lane remembers the columns that it has stamped in this millisecond (`lane/versions.go`). Another put to one of them takes the row's lock, and waits for the next millisecond.

Giving the later put the next millisecond at once would not wait. But a busy tablet never loses a lead, so its timestamps would run ahead without bound.
A gateway cannot know when the entries of one `MutateRows` were made, so those still count as made at once, as in Bigtable.

## Test

`TestBugBulkServerTimeLosesVersions`, and `TestPutsThatWereMadeApartAreVersions` for a batch, for callers that are held up together, and for rows that need a lock.

## Cost

One cell takes at most 1,000 calls a second that ask for the server's time. From one batch or bulk writer it takes one version for each round trip, so a writer that makes them faster is slowed.
Each such put costs a hash and a map entry at both ends (not measured). Puts with their own timestamps cost nothing more. No format or protocol changes.

## Second review

Broken through the gateway, which took the arrival of a request for the time at which it was made. Of 100 `MutateRow` calls that were sent 2 ms apart and held up on their link, all were acknowledged and 11 to 20 were there.
Two requests that ask for the server's time for one column now never share a call (`TestPutsThatReachTheGatewayTogetherAreVersions`, which failed without that).
So through gateways one cell takes at most 1,000 such requests a second, and more callers than that wait. The lane's part was read: it takes no new lock, and makes a map for each millisecond, not for each row.

The lane's memory of stamps was compared with `clock.Sequence`, also for a tablet that is ahead of the time, and the tests were run under the race detector. Nothing was found.
