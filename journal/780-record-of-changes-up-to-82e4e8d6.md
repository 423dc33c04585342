# Every change between 7b6468c and 82e4e8d6

The changelog had this list, a line for each patch. It is kept for its details of formats, calls and costs.

The numbers are those of the [journal](bugs/README.md). Some bugs are fixed only in part: see the [known issues](../README.md#known-issues).

- Masters keep out one of 7b6468c or before that missed their start and wakes with other records, and log a warning (B114). A sound one is let in after two calls to it, or after up to 3 s more if it answers no client.
- A master that wakes among masters of an earlier version answers nothing until etcd's hash of their keys agrees, and starts again if it differs (B114). After each election, every master's answers and watches wait for two calls to the others.
- One of five masters that missed a change of members keeps its vote, if all the others are up to date (B68). It waits up to a second for that.
- A restarted master keeps its vote also if it is far behind, or its folder has moved (B68).
- Two masters have a quorum again if only one can open connections to the other (B116). Each keeps a poll open to the others, at the peer port's new path `/tern/callback`.
- A write that runs out of time during an attempt also quotes the refusal of an earlier one by a busy server (B143).
- A malformed poll without a tablet size no longer crashes a server (B142).
- A server's report counts a tablet as throttled as soon as it refuses writes (B140).
- Masters on records that lack new volumes are refused, where they lost the files in them (B138). A new volume waits for a stamp, and its record has the new field `Unstamped`.
- A restore of an outside etcd between a change and its stamp loses nothing that is acknowledged (B21). Each roll of a log costs one more read of etcd, a new table or family waits for one more stamp, and etcd has the new keys `receipts/`.
- Describing or listing a table waits while a change or a drop of it is unfinished, and a repeated drop finishes the first (B4, B13). A table's record has the new field `Altering`, and `describe` has `Unfinished`.
- Patterns are matched by Go's own regexp, so `E\d+|[Ee]rror` finds what it should (B15). Groups may nest 1,000 deep, and many capturing groups or wide classes count towards a filter's size (B16).
- With TLS, a gateway reads a connection's calls one at a time until one has shown a good token, and a handshake may have 32 KiB (B19).
- Puts to one cell with the server's time that are made a millisecond or more apart are two versions, however they are batched. One cell takes at most 1,000 such calls a second (B5).
- Messages print row keys whole, with the command line's escapes. `tern tablets --json` adds `start_key` and `end_key`. `drop-rows` refuses a backslash that does not begin `\xNN` (B12).
- A cluster whose masters are all on new machines or in new folders deletes nothing from its bucket until `tern confirm-recovery --claim-bucket`, and nor does its original (B11). New: the etcd key `home`, the object `copy`, and file names that begin at a random number.
- A master that is stopped during the vote on its start no longer undoes that start, which could stop all masters for good (B17).
- Masters compact, defragment and disarm their etcd by themselves, and its quota is 4 GiB. The definitions of all tables may take 32 MiB, and those of all backups as much (B18).
- `tern add` needs `--timestamp` for a family with an age limit, and `add` and `put` refuse a cell that has already expired (B7).
- An import from a pipe does not store a last line that has no line end, and exits with 1 (B14).
- `tern import -` stamps cells as it reads them. An import of a named input stops once its timestamp has expired (B6).
- A client or a gateway that cannot dial a server goes through another server, or a master. New: the call `relay`, which any token may make (B76).
- A native client refuses a copy or a restore that lacks what it has written or read on any of up to 4,096 servers, however fresh. After a restart of the whole cluster its reads and writes wait until the logs of all those servers are sealed, for 20 s at most. New: a field in the answers to `write`, `check-and-mutate`, `modify` and `read`, and the etcd keys `ends/` (B33).
- A client asks servers that have been silent last, so old addresses no longer slow its look-ups (B102). One of them is always among the four servers that it asks.
- The gateway no longer hangs up on hundreds of uploads that share a connection. A caller that keeps its connection busy can hold a request's room for longer (B73).
- A bulk writer holds rows back until it has found their servers, so a slow server no longer delays the others' rows, and `Add` never waits for the catalog (B101).
- An import or export fails if its table is dropped and made again meanwhile (B36).
- `tern backup copy-out` verifies every part that an earlier run left (B29).
- A copy of a backup with more tablets than a table can be created with comes in with fewer (B30).
- The error of `BulkWriter.Flush` and `Close` is `ErrRefused` only if every write was refused (B37).
- `drop-rows` refuses an empty key, and client commands refuse an empty `--cluster` or `--masters` and a flag that is given two values (B39).
- `tern accept-loss` for a log of the catalog fences every server, and puts back the rows that they held. Servers have the new call `control.Held` (B24).
- Cells that are written after a boot with a slow clock, or between a leap and a lost reading of that clock, live for their whole age limit. The record of the time has two new fields (B25, B26).
- Writes after a boot with slow clocks are kept whichever machines the leader hears first, and also if they were made before it had heard most. The record of the time has two new fields, which older masters drop (B139).
- After an outage, a server whose clock is over 5 minutes behind the leader's no longer loses its first writes. Those with its time and an age limit wait until the leader has heard another machine's clock (B139).
- Servers whose machines were paused while the masters were down no longer lose their first writes, if the next leader reads their clocks in time. In return, the cells of the minute before the pause expire late by its length (B139).
- Expired cells are no longer returned after a lone machine's outage of over 180 days, a pause of all machines of over 5 minutes (once the leader has heard most clocks, or on another machine whose clock agrees with the leader's), or a boot with clocks that are far apart or plainly slow. A read that reaches one waits.
  In return, if such clocks are wrong, reads of live cells with an age limit wait until they are set. Polls have two new fields, which older servers ignore (B38).
- Cells go on expiring while no master leads: a server then advances the GC watermark in etcd (B38).
- Containers on one host have one vote on the time, so such a cluster needs `tern confirm-time` after its host has been off. `wire.ReadClock` returns the boot ID to a master that asks for it (B41).
- On Linux, timestamps no longer follow a clock that boots ahead and that NTP sets within a minute. In return, after a power cut writes with the server's time wait for NTP, or without it for up to a minute from the boot (B42).
- Among several machines, timestamps follow no large leap that only one clock shows. Adding a family with a new age limit beside others pauses and flushes each tablet, as a change of rule does (B42).
- Changes carry terms, for which masters and servers answer a new call, `elapsed`. A write that was given up no longer lands after a later one. A call whose connection breaks takes up to a second longer to end as unknown (B2).
- A gateway sends no change while its server lacks a lease. It answers `ABORTED` to changes that it held through the loss of its lease or a pause of over a second, and to drops that were held up on their way to the master (B1, B40).
- A volume with two members on changed disks takes no writes until they are refilled, are back, or are given up with the new `tern forget-disk`. Volumes' records in etcd gain `Disks`, which older versions ignore.
- While a storage node is away, a recovery waits if another's copy of the log is damaged at its end, or lacks bytes that it had synced. A longer copy that turns up late is kept as `….kept` and reported. etcd gains the keys `counts/logs/` and `tails/`, and storage nodes the call `store.keep-tail`.
- A storage node that holds its lease but cannot be reached is passed over by a recovery, and replaced after `--lost-after`. Storage nodes gain the call `store.reach`.
- `tern recover-master --accept-loss` needs no folder: `--name` and `--cluster-id` take the storage nodes' copy alone (B9).
- Storage nodes keep their saved records from before each recovery, as `records.json.gz.generation-N`, until `tern confirm-recovery` (B10).
- An accepted loss waits 3 s for more votes, and for two of the three storage nodes that save the records (B23). Without those, it revokes all tokens (B107).
- A master that has data starts with an even number of `--peers` (B67).
- A file counts as stored in the bucket only once its last bytes have been read back, which is one more request for each (B28).
- A disk that has failed is used again only once it has taken a new file, `probe.partial`. A read that fails has the disk probed (B48).
- `tern status` asks for a person while a needed file has no sound copy, or a repair keeps failing. `tern_cluster_repairs` also counts copies that have nowhere to go (B46).
- A refusal names 200 bytes of a table's families at most, and a write's entries get 256 different messages at most from each server (B86).
- An instance's name may have 512 bytes, a call may make 1,000 changes to families, and a new table's families times its tablets may take 256 MiB (B88).
- The gateway counts the copies of keys that a write makes. The cells in the reply to an increment or an append no longer repeat the row's key (B85).
- A master that returns after a power cut no longer stops etcd for 5 s (B94).
- Masters whose records lack a log's roll, or a change to a table, are refused however recent that was (B21, B22). New: the etcd key `cluster/stamp`, the call `store.remember`, and a fifth number in a storage node's `seen` file.
- After `recover-master --accept-loss`, a log whose first segment is missing waits until two members of its volume answer from the disks that held their files (B110).
- `recover-master --accept-loss` adopts log segments that the saved records lack. Deletes and changes of tables wait for the saved records (B20). New: the call `store.await-saved`.
- Masters that have no storage nodes answer "not serving" about tables, never "not found". A stray master's cluster keeps neither the real masters nor servers from starting (B34, B35).
- A native client refuses a copy or a restore of its cluster that lacks what it has seen, and finds its cluster again after any number of restarts (B33, B75). New: the call `history`, which a client makes once a second while it is in use.
- A storage node whose objection came too late no longer refuses the masters' next restart (B69). New: the etcd keys `passed-over/`.
- After a restart of the masters that a failure domain has missed, no garbage is collected until that domain has agreed or is declared lost (B44).
- The master ends an administrative call that has no deadline after a minute without progress (B74). A compaction also ends once three or more long attempts in a row have failed over a minute.
- `tern up` goes on without a master that has been removed (B77).
- A first `tern up` or `tern init` that was cut short can be repeated. A master's label notes the founding (B71).
- A master whose disk fills starts afresh in the same process, and waits for room, where it used to exit (B83).
- A bad new certificate file no longer stops a master's etcd from connecting to the others (B83).
- After 128 MiB of changes in fewer than 10,000 entries, masters add empty entries until etcd has made a snapshot. That bounds its log in bytes (B117).
- One master of three keeps its vote when it returns after a change of members, unless its data lists no other voter (B68).
- A copy of a folder that has been through `tern recover-master` keeps its vote at later restarts (B68).
- A master that returns just as the others lose their quorum keeps its data, and gives them a quorum again (B68).
- A master that returns just as the others change their leader keeps its vote (B68).
- A stray storage node blocks no restart of masters that have already served without it, unless it has seen a stamp that they lack (B69).
- A master that has not heard from etcd for 5 s asks the leader about an admin's token, or else the table servers. With no answer from any it shows its profiles to no token, and its metrics only to one with `--monitor`. A machine's certificate still works (B90).
- A master that waits to catch up, even with an empty folder, counts the votes on a restart, which masters of 54a231f do not (B70).
- A server whose masters lack what it has seen, as after a restore of the whole cluster, exits with 3 and the reason after 10 s. The systemd unit does not restart it then (B78).
- Masters number their starts, in `etcd/runs`, and refuse a process that a copy of its folder has replaced. The peer port has a new path, `/tern/run/` (B116).
- A master accepts a stream of Raft only after it has called its peer back, so one that cannot call out counts as down (B116).
- A master that joins or returns to a quorum first asks the others for the starts that they know of, and waits up to 1 s for one that is frozen (B116).
- Masters' Raft terms follow the clock again after a start with a clock that was ahead (B114).
- A master that hung while the others went back to old disks is refused and starts again, whatever its Raft term (B114). New: an etcd key for each master's last start without a quorum, and the path `/tern/claim` at the peer port. A master that serves takes no request of Raft from a peer until it has called that one back there.
- Masters notice such a fork after further restarts too, and one that starts without a quorum serves only once its key is written (B114). New: an etcd key for every such start, which is never deleted, up to 10,000 keys, and a sum of those keys in calls to `/tern/claim`.
- Masters also notice that fork if the third hung just after the disks were copied (B114). New: a Raft index in calls to `/tern/claim`, and the path `/tern/entries` at the peer port. A master that has missed another's start takes its requests only once both have read the end of their logs.
- `tern init` waits for three storage nodes with empty folders, so it cannot succeed on a stray master while the real ones are off. Scripts that start those later need `--without-stores` (B34).
- The stamp in etcd lists the last 512 stamps, each with a random mark, and a storage node's `seen` file has the mark. A restored outside etcd is noticed however little its revision was raised (B21).
- The stamp in etcd also lists the last stamp of each of 512 writers, and a mark has 48 bits. No number of rolls hides a restore of an outside etcd (B21).
- Nor does any number of servers, or of the masters' restarts (B21). New: the etcd keys `stamp-pages/` and `stamp-pins/`, Page and Filed in the stamp, and Pins in a storage node's record.
  A storage node that has not reached etcd during the stamps of about 500 writers has the server that hands it the next one check the records in its place. A server of an earlier version cannot, and waits for the node.
  New: Checks, Checked and Ask in `store.remember`, the etcd key `cluster/turned`, and `.pinned` at the end of a storage node's `seen` file.
- `tern status --all` and `--json` give a Bigtable instance name for the cluster. Gateways refuse another cluster's, which is `tern-` and 16 hexadecimal digits (B43).
- A catalog write that has no answer after 0.3 s is also sent on another connection (B95).
- A master whose data is sound keeps its vote when it restarts, and `tern recover-master` works on a folder that was catching up (B68).
- `tern backup copy-out` reads back the end of each file that it puts in a bucket (B28).
- With TLS, a connection to the HTTP port may send 64 KiB until it has shown a token or a certificate (B19).
- A gateway refuses a large data request that its token has no right to before it decodes it (B85).
- The entries of a write that a gateway refuses itself get 256 different messages at most (B86).
- A change that makes a table's families take over 16 KiB is refused if they would take over 256 MiB in all its tablets (B88). A copy with large families comes in with fewer tablets (B30).
- After a pause of over a second, a gateway answers `UNAVAILABLE`, and not `ABORTED`, to the `MutateRow` and `MutateRows` that it refuses (B1).
- `tern status` asks for a person while a part of the catalog has not been readable for over a minute (B46).
- A server logs a tablet's row before the first write under it, and `tern accept-loss` keeps the rows that it puts back in etcd, under `held/` (B24).
- Before a write, a drop or a change of families, a gateway sends its caller an HTTP/2 `PING`, and waits for the answer. It does so again before each attempt at a write, if that answer is over 0.1 s old (B40).
- A gateway's write whose row has been written since that ping is sent a second time, after another. A busy row takes fewer writes a second, and a distant caller makes its other writers wait (B40).
- A gateway pings its caller again before each attempt to drop or alter a table (B40).
- A gateway has at most 16 conditional writes and increments of one row under way, and pings the caller of `UpdateBackup` too (B40).
- Requests to a gateway that ask for the server's time for one cell are each a version, even if they arrive together (B5).
- `tern import` exits with 1 if cells had expired by their own timestamps, and reads a stream on while its writes wait (B6).
- Lines of `tern import -` for one cell that have no timestamp are always separate versions, if need be a microsecond apart (B6).
- A server answers a long order to flush in parts, so that a master sees its progress (B74).
- A master that starts without a quorum of others takes a Raft term from its clock (B114).
- `tern recover-master --accept-loss` also revokes all tokens if only two of the saved copies are on offer, and a storage node has a later stamp (B107).
- A master's folder has the file `etcd/place`. A master that returns keeps its vote only in the folder where its data began (B116).
- A change of a table waits up to 12 s for one saved copy of the records. After an accepted loss, no log is sealed while two members of a volume are away and not declared lost (B20).
- A restore of an outside etcd with a much higher revision is noticed even if a server rolls its log first (B21). New: a value in `cluster/stamp`, and `Quiet` in the history.
- Only `tern confirm-recovery --claim-bucket` lets a cluster that may be a copy delete from its bucket. It makes the new call `claim-bucket` (B11).
- After a drop of rows has ended as unknown, its client sends `call-off-drops` to the leading master before it writes any of those rows (B111).
- A drop of rows that ends as unknown returns only once it can take no later write of any client, which may take about a second. It is kept going by the new calls `renew-terms` and `control.Renew` (B123). Terms have the new field *stop*, and the master's orders for a drop have terms, for which servers answer `control.Elapsed` (B111).
- A drop of rows whose sender has died, or that a Bigtable client has cancelled, takes no later write (B111). Terms have the new field *wanted*. A drop from a tablet that is being written waits for a renewal, and so do writes to its rows.
- A native write or change of a table that is cancelled returns only once it can no longer begin to land: after the new call `call-off`, or about a second if its node does not answer (B112).
- A write whose sender has died no longer lands over another client's later write (B112). Terms have the new fields *sender* and *place*, errors have *place*, and `write` can mark entries as left out. A call is sent twice if another client writes one of its rows at the same time, and a server remembers its recent rows in up to 6 MiB. Very distant writers of one row can now keep each other out (B125).
- A gateway's writes wait for room, and wait out pushback, for up to 30 s. If others need their room they make way after about a second, with `UNAVAILABLE` (B97, B99).
- A gateway's reads have a reserve, and so do not queue behind writes that wait for room (B99).
- A gateway no longer hangs up on a caller that reads a large row, shares a link among many calls, or stops scans early (B72, B73, B98).
- A master that has lost its disk starts with an even number of `--peers`, if one of them runs (B67).
- In a new cluster, `tern token` and `tern settings` wait for three storage nodes (B35).
- Recovery no longer waits for room that its own requests hold, for an unreachable server, for a compaction that fails, or for tables that are being dropped (B51, B59, B62, B65).
- A leader that misses two storage nodes of a volume resigns, and a leader that is cut off resigns only if another master may reach more. Otherwise it has a server seal logs, and fences an owner of the catalog that it misses (B55, B56). New: `control.Seal`, and masters answer `control.Reach`.
- Servers that the leader reaches only through another still vote on who is cut off, and do not keep it from moving the catalog (B56). A server tries a seal that fails while the leader misses any storage node (B55).
- A server that is cut off no longer stops the collection of garbage, balancing or drops of tables (B57). New: `control.CallVia`, and `Use` in a server's record.
- A node that hears nothing from etcd stops renewing its lease (B119), and a server whose renewal has run out leaves the directory to other nodes (B120).
- A server that reaches too few failure domains to change a tablet of the catalog is fenced, if others reach more (B121).
- A server that reaches no node of a volume that it must read is fenced, if others reach one (B58). New: `MissedStores` in its report.
- The keys of several lost files can be dropped one after another (B63). Backups no longer stop the collection of garbage (B53).
- A server's report counts the tablets that it has released, so that they get a new owner at once (B100).
- `tern confirm-recovery` is not resent after an unknown outcome (B11).
- A backup adds a 32nd as many tablets to the catalog as its table has, and a change to one of the catalog's tablets reads only its own rows from etcd. So backups no longer delay the recovery from a power cut (B52).
- Clocks that are wrong together at a failover or a power cut no longer expire cells early. The uptime of a machine that has not rebooted measures the outage, or else the clocks must agree for 30 s. `wire.ReadClock` and the record of the time carry the uptimes (B113, B38).
- A clock that boots behind loses no write, however late it is set. In return, the first freeze of all machines after a power cut makes the cells since then expire late (B25).
- While a server's garbage collector is behind and its heap is over the limit, large requests and answers wait, and the requests may be refused as busy (B104).
- A recovery writes its files to the storage nodes even if the cluster has a bucket, so a slow or misrouted bucket does not delay it. If they fail and the bucket is slow, they are tried again every 10 s during the upload. Deep tablets wait 10 s in all for compactions that read from it. A 404 in answer to a write counts as a failure of the bucket (B60).
- While the storage nodes are short of room, a server counts its unflushed cells against it, and pads its log to the uncompressed size of each write, with records of table 0. A table whose recovery cannot write its files can be dropped (B61).
- A write counts towards `--log-bytes`, and towards the size of a log segment, as at least a 16th of its uncompressed cells. So a log that compresses very well no longer takes minutes to replay (B64).
- A flush or a backup that waits for a deep tablet's compactions goes on for as long as they make progress. A server's reply to an order has the new field `Advancing` (B74).
- The drops of rows that wait at a tablet are committed together, and a table's drops wait for a distant client's once that has been overtaken: at most 5 s at first, and twice as long each time that proves too short (B83, B118).
- Filters, reads and updates take room for large cells, whole rows and copies before they allocate them, on servers and gateways. Without room they are refused as busy, and those that need most go one at a time (B84, B87). One filter may hold 16 million references to cells.
- A read fails with `FAILED_PRECONDITION` if its filter works on one row for over 20 s, and 1 s for each 4 MiB of it (B87).
- A write waits at most 0.4 s for its row's lock before it is sent again, and a predicate fails after 30 s. For a row that is held for longer, one write of over 256 KiB waits in every 4 s (B89).
- Writes that were kept out of a row for 1 s or more get it before any others. If one of them has been given up, the others wait for up to 1.5 s, or longer if it was large (B89).
- A tiered tablet with files in the bucket, or any whose files cannot be rewritten, takes 512 KiB of dropped ranges where it took 32. Past that, a drop fails with the reason if the rewriting does. A drop that removes a whole file is always taken (B63, B79).
- The masters' etcd gives each lease a negative ID, which has a checksum of its length. A master treats its folder as damaged if that fails, or if a key's lease is missing (B83).
- `tern export` takes a row of any size. One of over 16 MiB passes through a file in `TMPDIR` (B83).
- Raising an age limit by much, or compacting a table whose keys have wild times, no longer stops its writes (B96).
- While no master leads, servers notice a GC watermark that comes late, make reads of overdue cells wait, and make up the delay. The master's polls and the record of the time have new fields, which older nodes ignore (B38).
- Clocks that boot with an earlier time than they had before, going by their uptime, lose no write when another reboot sets them. In return, the cells since then expire late by the next outage. The record of the time has a new field (B25).
- A cancelled write or drop returns within 2 s, however large it is and however often it has stalled, unless the link's round trips take over 0.75 s. A long attempt is kept alive by the new call `confirm-terms`. Terms have the new field *lapses*, and readings *confirms* (B123).
- Drops of rows that are given up no longer keep others from succeeding. Calling one off may wait for up to a second, as a drop does (B118).
- Small writes of one row take turns with distant writers of that row, and no longer time out among them. Terms have the new field *patient* (B125).
- Writes that a node refuses with time to spare no longer make later attempts, and so cancelled calls, last over 2 s (B123).
- A stall of a node no longer makes later cancelled writes wait for 7 or 15 s. In return, a change that needs over 1.75 s at a node that is otherwise prompt is sent at least twice, unless its deadline is too near for that (B123).
- Readers are sent no block that holds a deleted cell. With `--insecure`, the console and the profiles answer only under the node's own names: give others in the new flag `--http-names` (B93).
- Deleted rows leave the disks within the stated bounds. No record stays in a log for over an hour, and `tern compact` has every server flush and empty its log, by a new call. A slice's entry in the catalog has a new field, which older nodes ignore (B92).
- A server that no leader reaches follows a step forward that a leader has published, for expiry and for its timestamps. It reads the record of the time, and calls `wire.ReadClock` on other nodes (B38).
- With no leader, a server whose clock is slow reads some storage nodes' clocks, so that it notices a late GC watermark (B38).
- While a server hears no GC watermark, as when etcd has no quorum, a read that would return an expired cell waits (B38).
- `tern accept-loss` also gives up holes in the middle of a dead server's log, and a segment's record has the new field `GivenUp`. Tables whose rows are in a lost file of the catalog keep no other table from being made or recovered, and the file goes when they are dropped (B81).
- A gateway stops reading from a connection that leaves 16 refusals unread (B109).
- A storage node that last ran on a disk refuses to start on a new folder on tmpfs, ramfs or overlayfs (B3). Its record gains the field `Lasting`.
- `tern accept-loss` for a hole in the catalog's log fences the servers and puts their rows back also if an heir is already stuck at that hole (B24).
- A disk that has lost synced bytes of one open log is not believed about the others while a node is away. Their recoveries wait for that node (B8).
- Damage to a log's last record that ends in a zero byte no longer passes for a torn write (B8).
- A write whose log record has a long run of zeros is acknowledged after a second sync, so that damage to it cannot pass for a torn write (B8).
- A write waits for its third copy, or else until etcd has recorded that two have it. So writes are slower, and etcd is busier, while a log's storage node is slow or down. In a large cluster they then wait up to 250 ms for the log's next call to etcd. If etcd takes 250 ms, two copies are enough as before (B8).
- If etcd is slow to bear witness to a write that lacks its third copy, another storage node does. With a fourth failure domain, a write now waits rather than go without a witness, and takes as long as that does. After an outage of all witnesses it can wait up to 5 s more. Writes during a roll get one too (B8).
  New: the call `store.witness`, `witness.*` files in a storage node's folder, the field `Witnesses` in its record, and `Next` in a log's progress. Each report to etcd takes one more read.
- A segment's record names up to three storage nodes as its witnesses, and the answer to a fence has a node's notes. If one of a log's nodes is away and another has restarted, its recovery now waits for a witness that is away in another failure domain, until that is declared lost: 5 minutes, or `tern forget-store`. That passes the limit of 60 s (B82). For a log of an earlier version, any node there counts as a witness (B8).
- With three failure domains, the masters bear witness to a write that lacks its third copy while etcd has no leader or is slow. They keep notes in `notes/`. Such writes wait for a sync on most masters, where after the first 250 ms they waited for nobody. Each server has one more watch on etcd (B8).
- The shares of wide batches wait up to 12 ms for a shared sync on a busy log, where it was 6 ms. So a disk syncs about as often as before it kept high-water marks (B8).
- A tablet whose move waits for the catalog, as on disks that another program has filled, is read again after a second. Each such read asks the catalog (B131).
- A storage node that was killed, and starts on a new folder with another `--dir` or under a missing or wrong mount, counts as one that has left a working disk: a second such node waits for `tern forget-disk` (B3).
  So does a second replaced disk that is mounted in another place, unless the old one had reported a failure. In a cluster of three failure domains its files lack their copy until then.
  A wrong folder that a node has gone back from counts as new if it is given that one again. A node's record has the new fields `Place` and `Undone`.
- Only one storage node at a time may start on a new folder after an orderly stop on a working disk. The next waits until that one is back, or `tern forget-disk` has confirmed it (B3).
  New: the etcd keys `stopped/NAME` and `swap`. A storage node takes up to a second longer to stop if the masters have gone first.
- A late request from a storage node's earlier run no longer frees `swap` while the node is on a wrong folder again (B3). The key gains the field `Run`, and each start of its holder writes it.
- A cluster that finds a clone's mark in its bucket stops that clone's deletes, with the new object `rival`. Garbage stays in a bucket for three more `--collect-every`, 30 s by default, so that it can do so in time (B11).
- A storage node keeps a high-water mark beside each log segment, in a `.mark` file, and syncs it before it answers. That is a second sync for every write. A recovery no longer believes a log that has lost its last records (B8).
- A tablet that has a lost file can split (B124).
- A write that cannot call off a drop of rows for a minute fails with `ErrUnavailable`, not `ErrPrecondition` (B127).
- A master that has been removed ends the calls to its etcd before the database closes, and so no longer panics in one (B126).
- A delete that fails on one storage node no longer ends a round of garbage collection, or makes a repair and a drain endless (B103).
- No file is deleted while fewer than two storage nodes can save the masters' records, unless the others are declared lost. After `recover-master --accept-loss`, a leftover of a trim no longer hides the rest of a log (B20).
- `tern check` reads files for at most 30 s while tablets are not served. A volume of over a million files is repaired: `store.list` can answer in parts. `SampleRowKeys` counts unflushed rows, by the new call `unflushed` (B108).
- A server logs each tablet's row as soon as it is committed, and again before a trim. Full storage nodes say how much room they have for that. `tern accept-loss` also mends a table of which only some first rows were lost (B24).
- Files and log segments are deleted only once the rows that freed them are in their servers' logs, or the catalog has been flushed. Servers have the new call `control.LogRows` (B24).
- A move ends once the receiver has logged the tablet's row, or a second after its pause. If it has not, or the tablet was released, the catalog is flushed before the former owner's next trim (B24).
- A tablet whose receiver is stopping, and refuses it at once, no longer rests for a second before its next move (B129).
- A server that was told to stop, and has handed over all its tablets, ends each connection with a goodbye. A write that is on its way is then refused and sent to the new owner, and no longer ends as unknown. The exit can take 0.25 s longer (B130).
- Linux machines with neither NTP nor a hardware clock lose no write when a reboot sets their clocks. In return, their cells expire late by the next outage, unless NTP or `tern confirm-time` comes first. `wire.ReadClock` and the record of the time have a new field, which older nodes ignore (B25).
- Nothing is deleted from a bucket that takes no writes, since a clone could not object. A full bucket needs more room, or `tern confirm-recovery --claim-bucket`. Each mark takes two more requests, for the new object `room` (B11).
- A storage node knows if its folder has been copied or restored as files. Its vote after a restart of the masters then counts only if every failure domain agrees, until it has caught up (B44). If all that vote are such copies,
  running clients and servers do not follow, and must be restarted, also after a harmless move (B33). The name of the node's `seen` file, a vote and the history each have a new field, which earlier versions ignore.
- Such a node that joins running masters has caught up only once every failure domain runs or is given up, and no longer after 15 s alone.
  Until then it answers no call, as if it were down, and `tern status` says why. With a second of three domains off, the cluster waits for that one or for `tern forget-store`.
  `--lost-after` ends neither that wait nor that of a vote with a copy in it. A storage node's record has the new field `Overdue`, which earlier versions ignore (B44).
- A new timeline no longer stalls clients until every server has heard of it from etcd. A server that is late asks its storage nodes (B135). The call `history` has the new fields `Offered` and `Overtaken`.
- After a server has failed, a client's look-ups in a table whose catalog has many cuts no longer go one at a time, which stalled batches and scans for seconds (B136). Programs must be rebuilt with the new client.
- A server that hears from neither a leader nor etcd no longer returns cells that a step of the time has expired: such a read waits by the clocks. `tern confirm-time` takes 5 s if a clock is behind or unheard. While the clocks are ahead, servers read the watermark twice a second, and with no leader they read five storage nodes' clocks. Polls have a new field, which older servers ignore (B38).
- Masters that all miss most servers, or two storage nodes of a volume, connect to them through the nodes that they reach. They then recover servers, repair, collect and answer about tables (B55, B56).
  Storage nodes now answer `relay`, and any node relays another to a storage node. Nodes of earlier versions do not.
- After a lone machine has been off, a read that reaches a cell which has expired meanwhile waits, where it returned that cell. It waits for ten times the outage, or after one of over five minutes until `tern confirm-time`. Reads of the newest versions, increments and appends no longer wait for older ones (B38).
- `tern up` prints what needs a person only if that is still so after 2 s, also if a status is slow or fails (B134).
- A node that was cut off while all masters were replaced asks the storage nodes where etcd is now, by the new call `store.etcd-members` (B83).
- `tern remove-master` of the leading master waits for the nodes to learn of its successor, as it did for any other (B137). In a leader's first 6 s, so does the removal of one that is down.
- `tern compact` takes its turn at a tablet as soon as the running merge ends. If that tablet is written faster than it can be merged, its writers may be pushed back until the compaction ends (B128).
- In an upgrade from 7b6468c, no file is deleted until two of the three storage nodes that save the masters' records are upgraded. `tern status` names them (B20).
- After `recover-master --accept-loss`, a later segment that is damaged from its start puts its log in doubt. `tern accept-loss` can now end a log at damage in the middle of its open segment (B20).
- `copy-in --keep-rules` gives the table its rules as it is restored, so their size is no longer refused. The request to restore has a new field, which older masters ignore (B88).
- A server keeps one copy of a table's large families, and not one for each tablet (B88).
- So does a master that assigns tablets, and it sends only 64 MiB of rows at a time. A server that hangs during such a call can delay others of over 256 KiB by 10 s (B88).
- A master makes only 32 MiB of new tables' rows at a time. Tables whose rows take over 256 KiB wait for each other (B88).
- A gateway takes room for any request with over 512 fields, except batches under 256 KiB and reads under 16 KiB (B87).
- The master gives an order to a huge table's tablets in portions, of 32 tablets of the catalog each (B83).
- After every machine has rebooted, a read that would return a cell which has expired meanwhile waits for up to 30 s, until the clocks have proven the outage. The master's polls have a new field, which older servers ignore (B38).
- If the leader dies before that proof, such a read waits for the next leader, even on a server whose clock is slow. With no leader, a read also waits by the clocks after a step of the time that no witness can date (B38).
- Reads also wait for a watermark that keeps coming but is late, and for old versions that an intersection of rules expires. The master's polls have a new field, which older servers ignore (B38).
- Cells that were stamped while a leap was ignored keep their whole age if a smaller leap or a failover comes first (B26, B113).
- With `--insecure`, a browser gets a node's metrics only under the node's own names (B93).
- A clock that was far ahead protects the cells since then through later outages, even if it is no longer heard. `tern confirm-time` ends that (B26).
- While the GC watermark is overdue, a read waits for no cell beyond its limit or outside its columns, and a master that has died holds it up for 4 s at most (B38).
- Readers are sent no block that holds a value which a put with the same timestamp has replaced (B93).
- After `tern compact` the table's part of the catalog is compacted too, and the catalog's log emptied (B92).
- A drop of a table or a family takes no write that was made after its caller gave up. It is prepared first, with the new etcd key `closing/NAME` and the new call `control.Close`, and committed on a renewal.
  It takes one more round trip to its caller, or several from afar, and waits for every server to answer or be fenced. Writes to what it drops wait meanwhile (B40).
- A drop of a table or a family is refused, as a failed precondition, if its client or gateway, the leading master or a server is of a1a94e4 or before. So these drops wait for the end of an upgrade, and old Go clients can no longer make them (B40).
  So does the last step of `tern backup copy-in`. An old master still obeys an old client or gateway. Each attempt at such a drop takes one more round trip to the master.
- Many cancellations no longer stall their connection to a gateway. It may send a reset for a call that its caller has already cancelled (B133).
- A caller that trickles a large request on a busy connection is cut off once it has kept other connections out of a gateway for 12 s in all.
  So can an honest connection be, if its large uploads crawl among hundreds of small calls (B73).
