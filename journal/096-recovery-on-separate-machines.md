# Recovery on separate machines

## Problem

One machine cannot hold 20 GB of log as stored, in three copies, and the files made of it. The goal for it is 15 s, and the limit 60 s.

## Options

`tern bench recovery`, 2,000 tablets, one run each, on virtual machines of 8 cores and 32 GiB. The victim had one, and the master and the
client shared one. Each of the others (14, or 30 for 30 survivors) ran a storage node, and as many as stated ran a survivor too.
Their network is tunnels that use their own cores, and their processors may differ by a factor of two.

| log | survivors | all serving | of which unnoticed | files in a read | peak memory, of 5.5 GiB | bystanders' p99: batch, scan |
| --- | --- | --- | --- | --- | --- | --- |
| 20.07 GB as stored, 1,000-byte values | 7 | 48.2 s | 4.7 s | 14 | 4.4 | 101, 91 ms |
| the same | 14 | 32.8 s | 4.8 s | 7 | 2.6 | 155, 115 ms |
| the same | 30 | 23.1 s | 3.6 s | 4 | 2.6 | 196, 84 ms |
| 16 GB of readings, 4.5 GB as stored | 30 | 8.0 s | 4.3 s | 1 | 1.0 | 58, 50 ms |

Every row was read back right: 20 million, and 167 million in the last run. The bystanders kept up; their scan p99 before the fault was
16 to 19 ms. 20 GB of readings were not tried, since 16 GB already took 26 GiB of the victim's 32.

## Choice

Nothing was changed. The limit is met from seven survivors on, and the time falls as they are added. **The 15 s goal is not met
for incompressible values, even with 30.** Fencing takes 30 ms. With 14 survivors, the machine that we watched sent 6.6 GB in 25 s,
about 260 MB a second, and had a third of its CPU idle. We did not find out what holds 30 back.

## Wrong guesses

- That a kill is noticed at once. The master saw nothing for 4 to 5 s, close to the lease. Presumably the kernel frees 26 GiB before it
  closes the process's port. After a power cut to a small server, its tablets were back in 1.5 s.
- That time would fall in proportion. From 14 survivors to 30, the replay itself went only from 28 s to 19 s.
