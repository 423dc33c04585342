# The promise check covers carried records, crowds and the off-site copy

## Problem

Nothing showed whether the check's relays carried log records. Its four servers never took the client's path for large clusters, and it kept no off-site copy.

## Options

- **Crowds:** 14 servers, or a build with smaller thresholds. Fourteen would need over twice the cores, and would change the victims of every recorded seed.
- **The copy:** compare a restored cluster with the old one at rest, or judge each point as a read. At rest no write races with a round, and only the last point is seen.
- **The last point:** wait for one, or go by the age that the cluster shows. An operator who loses a site has only the age.

## Choice

P98 gets a verdict only if the relays' count of carried records rose between two faults.

`RELAYS=crowd` replaces two constants at build time, so that every relayed write is very wide and the cluster is large. That tests the path's answers, and not how thousands of writers behave together.

`OFFSITE=1` takes a point every 3 s and keeps two minutes of them. A restored table is one more read of every row, at some time between the call of `offsite sync` and the end of the restore.
That is strict about what a point must have, and about a second looser than P91 about what it must lack. Rows are judged singly, so a tablet's rows could be of different moments unnoticed.
At the end all machines lose power under load, and `tern up --from` founds a second cluster. Its read lies between the age last shown and the power cut.

No limit, load or judge that was there has changed. [The runs](../test/promises/runs.md) have the results.

## Wrong guesses

None so far. The first run saw records carried between all its faults, and its new site served in 2.7 s.
