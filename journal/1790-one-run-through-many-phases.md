# One run goes through many phases

## Problem

A run on 60 machines spends minutes on creating and filling its table. [Three of eight](942-record-of-a-thousand-nodes-with-relays.md) ended at the first request that took a minute, with no figures and no audit.
So the runs that had most to tell told least, and no run could ask what comes after an overload.

## Options

**What becomes of a batch that fails.** If it were dropped, its rows might be in the table or not, and every later scan would need a list of such holes. If it is sent again, it just stays pending, which the checks already know how to judge.
A reading that is written twice is the same cell. The batch is made again from its place in the stream, so it costs no memory.

**What becomes of a backlog.** The schedule is in simulated time, which can stand still between phases. So what an overloaded phase leaves unsent is never owed, and the audit stays exact with no bookkeeping.
To get a backlog on purpose, a schedule is dated back. The writers then go flat out by themselves until they meet it.

**Who ends a phase.** The generators meet in a table of the cluster under test. If that meeting ended the load, an overload could keep itself going. So timed phases end by each generator's own clock.

**Silent nodes.** Four scrapers with a limit of 3 s would take 18 s over a silent machine. Each now moves on after 20 ms and collects the answer later.

## Choice

All of those, under `--phases`. The older modes still fail at the first error, since their tests want that.

The price is a rest of a second or two between phases, in which a cluster can clear its queues. Only `backlog` shows a return from overload with no rest.

## Wrong guesses

- **That a control costs nothing.** Each generator dialled a server every 25 ms, to time a bare round trip. Eighty of them made 3,200 connections a second, which was most of what the generators dialled in a calm phase. All together now make 160.
- **That the disks' 1,500 MB a second were waste,** beside 200 of readings. The logs take 65 MB a second, so 200 in three copies. The nodes' journals write each byte again, and zeros ahead of it: 600.
  Pages and marks round 6,100 commits a second up, and the machines' data folders were loop devices, which count every write twice. That is a reckoning, and was not traced.
  A bare sync's worst in a second was 3.6 ms in the median, and 4.3 in the seconds of a journal's checkpoint. So nothing was changed.
- **That thousands of tiny tablets would stall in compaction.** They do with 2,000 tablets in a buffer of 16 MiB, at twelve times the main job's rate: all come due together, and the few busy ones are slowed as if they had to wait for the whole backlog.
  Batches then waited 4 to 5 s, and on crowded cores with 4,000 tablets the rate fell to a few percent for 8 s. But such a tablet is flushed every half second, and one of the main job about once in an hour. This was left as it is.
