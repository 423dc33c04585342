# Only what needs the bucket waits for it

## Problem
The gate of 201 shuts 5 s after a store begins to hang, and never for one that is just slow. Tests that hang the store and allow 4 s
showed four ways in which requests that had no need of it waited all the same:
1. Reads and increments that waited for it filled a server's places.
2. Such reads also filled a gateway's places. A gateway retries for its callers, so the gate is no help there.
3. A tablet that had stopped, for a move or a drop of rows, waited for its last flush, and for the indexes that a drop reads.
4. A put waited for an addition that shared its call.

## Options
These were weighed, not measured.
- Shut the gate sooner. A store whose every answer takes a second would count as away, and 2 remains.
- Limit the requests to the store. One cold scan makes one for each layer, so a dozen healthy scans would be at the limit.
- Give the last flush a deadline. With a slow store no tablet could then move.
- Ration calls, and never stop a tablet for the store.

## Choice
The last.
1. At most 128 calls wait for the bucket on a server, which is half its places (`files.Rationed`). Others that need it are refused at once.
2. While a gateway is short of places, a read that has had nothing for 250 ms ends with `ABORTED`. 64 are spared, or a crowd of slow scans would
   only ever end each other. This holds for a tablet that is being recovered as well.
3. The flush of a stopped tablet goes to the storage nodes. It is small, and moves to the bucket when it is next merged.
4. Entries that must read are refused after 0.4 s if others of their call are waiting, and the client sends them again.

With 900 calls after a hung store, a read of another table took 0.15 to 0.19 s at the gateway (three runs, on a shared machine).
A gateway frees 128 places in about a quarter of a second, so some 500 such reads a second would still make the others queue.

## Wrong guesses
That the server's places were the only ones. The gateway's were found by following a read through it, after the first fix had passed its test.

## Later details, as of cluster version 7

Tern is tested with versitygw and SeaweedFS, and has not been tried with Amazon's S3.

**When the bucket is slow or away.**

This is for tables that are not tiered by age.

| | while it is away |
| --- | --- |
| writes | Go on until a server's `--buffer-bytes` are full. Then they wait, and are refused and never applied. Memory and the log grow no further. |
| reads, and writes that must read | Those that need only memtables and the cache go on. Others wait, or get an error that clients retry. |
| look-ups, creating tables | Go on, since the catalog is on the storage nodes. |
| recovery | Goes on. It always puts its files on the storage nodes, unless those refuse them. If an upload then takes 10 s, the storage nodes are tried again meanwhile, and the file that is finished first counts. Files on the storage nodes move to the bucket when they are next merged. |
| flushes, moves, splits that must read, backups | Wait or fail. A server that is stopped is recovered from its log. |

`tern status` says what the store answers. When it is back, everything resumes by itself. A slow store just paces the writers.

No request fails while its bytes move, however slowly. A slow read, or an upload that has taken 10 s, is tried on another connection now and then, and the one that gets further goes on.
One that stands still fails after 5 s. A large one, or a listing, may stand still for a minute if the store answers a probe meanwhile.
An answer that is not the store's, such as a proxy's page with the status 200 or 404, is a failure too. So is a listing that is cut short, out of order or of another folder.

If one server alone cannot use the bucket, it is fenced, and its tablets go to the others.

Once a request has failed with no other succeeding meanwhile, requests fail at once and a probe looks for the store's return.
That takes 5 to 7 s for a store that hangs. Meanwhile, and however slow the store is, at most 128 calls wait for it on each server, which leaves places for the rest;
and at a gateway the waiting reads make way.
And no tablet stands still for it: the last flush before a move, a merge or a drop of rows, usually under 2 MiB, goes to the storage nodes.
A write does wait for an addition or an increment that needs the store, if that has the same row or, as another such, shares its call.

A read that misses the cache costs a request for each level of index that it lacks, one after another. With a far store, give
servers a cache that holds what is read often. The journal has figures.

**Checks and garbage.**

The store checks an MD5 of all that it is sent, and every read is checked as on a storage node. One that is slow or wrong is
sent again, twice at most. `tern check` has the servers read every needed file through, **which downloads all of the data**, and
names the keys that a damaged or missing file affects. Tern cannot mend such a file: put the object back, or copy a backup in. To restore a backup helps only if that does not share the file.

The collector deletes files that nothing needs, and the parts of uploads that a crash left. That includes what a server
uploads after it has been replaced. It lists the folder in every round, and rests nine times as long as a round took; raise
`--collect-every` if listing costs money.
