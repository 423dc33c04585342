# Healing and collection list what has changed, and not what is stored

## Problem

Sixty windows in each of 1.2 million tablets are 72 million files. Healing listed all three copies of each in every round. A storage node summed its 544,000 under the lock
that every append takes, for 18 ms. A collection held 2 million files at a time, and so read the catalog 36 times. Nothing had run at that size, so none of it had shown.

## Options for a benchmark without the disk

| option | why not |
| --- | --- |
| Tiny real files | A tenth of the full size has 21 million copies: 86 GB of blocks, and more inodes than the disk has. |
| Hard links | A trailer names its file, so the scrub would find one damaged copy a second on each node, and the run would measure repairs. |
| **A folder that only seems to have the files** | `tern bench store` is the storage node, with a `disk.FS` that adds names, and reads them as zeros with the right trailer. |

The benchmark writes the slices into the real catalog rows, as a node, and restarts the cluster. Its first form gave every node the same free room.
With 40 nodes the master then moved volumes to even out the disks, and wrote 46 GB of zeros in 100 s. Now the room is in proportion to the past, and copies of it are discarded.

## Choice for healing

A volume's files are dealt among 256 pages by a hash of their names. A node keeps, for each, a count, a sum of hashes of name and length, and a count of damaged copies.
The master fetches those sums, and lists the pages that differ, have damage, have a file arriving, or have anything on a node that is no member.

- One digest for a volume would have been simpler, but under load some file is always in flight.
- Files on pages that agree all have the same verdicts. One made-up subject stands for them, so the rules for a member that is away are unchanged, and its volumes are not listed meanwhile.
- To tell an empty node from a full one by its empty pages does not work: new files soon reach all of them. The counts do. After a job that made over 512 copies, a round lists only
  pages that lack 2,048, and concludes nothing: no member is filled, and no former one let go. If the repairs stop succeeding, the next listing is whole again.
- Longer jobs would also have saved the 66 listings of a repair. But a job holds up its volume's urgent repairs, and a lost zone would have taken 18 GB.
- Agreement does not show that a needed file is there. So the decision to stop waiting for a former member still lists everything.

| one node of 544,000 files | before | after |
| --- | --- | --- |
| its sums, under the lock | 18 ms | 2 µs |
| the most that a listing holds the lock | 8 ms | 40 µs |
| its start, with hard links in memory | 10.0 and 11.0 s | 7.3 and 6.0 s |

The start gained by parsing names without `fmt`. What is left is four listings of the folder, each with a `stat` of every file. A cold disk was not tried.

## Options and choice for collection

| option | why not |
| --- | --- |
| Exact sets, packed | 0.7 to 1.7 GB, and every file is still listed. |
| Digests of the needed files, against the nodes' | Backups and restored tables name a file many times, and a sum is not idempotent. Ten minutes' garbage dirties a quarter of the pages. |
| Delete what a Bloom filter of the needed files lacks | The list then comes after the scan, which needs a new proof. It also cannot find sparse or lost files. |
| **Use such a filter only to shorten the list** | The proof holds for any list, so it stands. A wrong filter can only keep garbage. |

Each survey fills a filter for each volume of over 1,024 files, at 24 bits a file, and the next round sends it to the nodes. Its keys are the name and the length that a file has
if a slice's section is its only one. So shared files pass, and their live bytes are counted as before. It wrongly keeps back 21 of 200,000, and other ones in each round.
Servers are likewise asked only about the candidates, and no longer send every file that they use.

What the sieve hides is found by listing one volume in 64 whole, and any that is moving, has a stand-in or has had a loss: files that are on no node, and cut windows that are mostly dead.
A requested compaction counts as purged only after two rounds.

## Wrong guesses

That all cut slices could be sifted. With the sieve forced on for every volume, `TestDroppedRowsLeaveTheDisksInFourWeeks` failed, since the dropped rows waited for their volume's turn.
Now only windows are, which expire by themselves.

That a leader needs an extra survey only in its first round. After a cold start that round begins before the storage nodes answer, so its sieve has no volume. Now any round that finds many large volumes unsifted makes one.

## Measured

On six shared cores, with 16,000 tablets, 960,000 files, 8 servers, 6 storage nodes and 20,000 readings a second. One run each, before the replanning below.

| | before | after |
| --- | --- | --- |
| a round of healing | 2.39 s | 0.02 s |
| a round of collection | 25.2 s | 6.7 s |
| files that it listed | 960,005 | 48 |
| the master's cores, and its peak | 0.47, 1.03 GiB | 0.23, 0.11 GiB |
| batch p99 | 101 ms | 27 ms |

With 40,000 tablets and 2.4 million files, on less crowded cores, a collection took 6.8 s and healing 0.02. That is 170 µs a tablet, of which 116 decode its row.

The profile then showed a fifth of the servers' CPU in planning compactions: 140 µs for a tablet with 60 windows, for all tablets at once every 10 s. Now 200 slices are planned each 100 ms.
The search for orphans read every row every 10 s. While nothing happens its pause now doubles, up to 10 s more for each 20,000 tablets.

On 32 cores, with 60 servers, 40 storage nodes, 120,000 tablets and 200,000 readings a second from 256 clients. One run each, at b70fe714. The first waited 32 s for its virtual CPUs, and the second 2 s.

| | 7.2 million files | no history | goal |
| --- | --- | --- | --- |
| batch p50 and p99, ms | 32, 139 | 16, 42 | p99 25 |
| scan p99, ms | 18.9 | 6.5 | 5 |
| servers' and storage nodes' cores | 12.5 | 8.4 | |
| the master's cores, and its peak | 1.58, 0.35 GiB | 0.79, 0.16 GiB | under 1 |
| a round of collection, and the files that it listed | 54 s, 104,220 | | 120 s |
| a round of healing | 0.02 s | | |

**So the waits and the master miss their goals.** The new leader's two surveys, of about 54 s each, probably filled the measured minute; a leader at rest was not measured at this size.
A profile of a small run explains only about one of the four extra cores: replanning, the scrub, and the catalog's servers reading rows. The clients also made five times as many look-ups, so tablets were moving.
To try next: run the survey as bulk work, rest between its pages and not only after it, and decode only the fields that it needs.

## Tests

`TestTheRunningSumsAreThoseOfTheFiles` and `TestWhatIsNotListedIsAlikeOrDeferred` go by a model, and caught ten planted bugs of ten. `sim.TestSiftedSchedules` has the sieve on for every volume.
The planted bug "survey only the volumes that are listed whole" at first went unnoticed, because servers also protect the files that they use. It takes a shared file that only a backup needs.

## Not done

A collection still decodes every row on the master. `tern check` still reads the catalog once for each 2 million files. The off-site collector still holds the names of all its objects.
