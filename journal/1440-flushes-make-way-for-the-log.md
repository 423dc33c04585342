# Flushes make way for the log

[1590](1590-flushes-are-not-paced.md) has since removed this.

## Problem

At 2 million readings a second the batches' p99 was 21 ms in some calm runs, and 150 to 1,000 in others ([1430](1430-record-of-surges-and-calm-cost.md)). [307](307-when-the-disk-stands-still.md) put that down to the disk.

The writers have 64 batches in flight, which is 32 ms of traffic. A batch waits for the commit under way and then for its own, and a commit is two syncs: the segment's, and its mark's.
So syncs of 50 ms, for one second, leave the writers hundreds of ms behind. Nothing need stand still.

We logged every call to the file system that took over 10 ms, and read the device's counters every 100 ms. Opening, renaming and appending were seldom among the slow calls; syncs were.
In one run on a quiet machine, with deletion switched off in every other second, a storage node's commits took, in ms:

| in those 100 ms the device also had | commits | p50 | p90 | p99 |
| --- | --- | --- | --- | --- |
| nothing | 4,478 | 2.2 | 4.1 | 8.6 |
| discards, at about 450 MiB a second | 6,376 | 2.5 | 6.6 | 11 |
| a flush | 1,347 | 3.1 | 15 | 33 |
| both | 550 | 2.9 | 6.8 | 38 |

That run's batches had a p99 of 206 ms, and its slowest syncs were in the first second, beside flushes. So there are three causes:

- **Flushes, which are ours.** Merges rested while the log was slow, but flushes never did. One copies packed blocks at about 130 MB a second, three times over, and each storage node gives the device 2 MiB of that at a time ([1420](1420-a-recovery-and-the-disks-queue.md)).
  The logs have no more than that in flight. So when the device slows down, a flush takes half of what is left.
- **Discards,** which add 2.5 ms at p90, and alone broke no limit.
- **The disk itself.** In a run at 3 million it took 170 to 240 MiB a second for five seconds, where the logs alone need 265, and syncs took up to 79 ms. On another host it took 490 with no sync over 10 ms.

## Options

A model of a slow spell, for the trial only: the storage nodes shared one queue, which took 125 MB a second for 2 s in every 6. The logs needed 90, for a million readings a second. Both clusters ran side by side for 30 s, on a disk that others were using.

| | batch p99, ms | worst batch of each spell |
| --- | --- | --- |
| as before | 556 | 725, 610, 82, 229, 773 |
| **spread, and resting** | 154 | 173, 263, 99, 66, 150 |

That is the only pair that nothing disturbed. With 2 cores taken by the host, the p99 was 1,573 as before and 623 now; with 6 taken, 1,444 and **2,261**.
In two more pairs both sides were over a second, and the new one was the worse: in one another program wrote 2 GB a second, and the other had few cores for its rate, and did not yet pace flushes for memory.

- **Only resting,** as merges do, gave 418 against 590 in an earlier pair. A flush is in the sockets before the first slow commit has ended.
- **Pacing at the storage node** would need no signal. But a node cannot know whether memory, a move or a recovery waits for the file. Not built.
- **Commits of up to 1 MiB** in place of 256 KiB save 5% of the CPU. But writers that are behind have only 640 KiB in flight to a server, and would then wait for the beat just when they must catch up. Not kept.
- **Writing over old segments** would end the discards: see 307. They are the smaller cause.

## Choice

A flush in the background writes 25 MiB a second, and a twentieth of that for 200 ms after a commit of 25 ms. It goes flat out once anything waits for it, or it has rested for 3 s: [scheduling.md](../docs/design/scheduling.md#flushes-and-the-disk).
The log itself now times its commits, since a write's wait includes the beat ([B951](bugs/2951-b951-the-beat-made-merges-rest.md)).

`tern bench fleet` reports the storage nodes' times of syncs.

## Cost

The log may pass `--log-bytes` by an eighth before flushes hurry, and a recovery then has that much more to replay. Writers have 3/16 of the memory left at that point, where they had a quarter.
A spell in which the disk takes less than the logs need is as bad as ever.

## Wrong guesses

- That the file system's journal was in the way. These machines' ext4 has none.
- That a flush for memory has no time. Those of the busiest tablets are for memory, and are the largest.
