# What ending the losses cost

82e4e8d6 and 081363d5 ran in turn on a quiet EPYC, three times each, with the commands of [bench/README.md](../bench/README.md#the-readmes-figures). 081363d5 has the new designs for
time, witnesses, folders and the upgrade, but not the fixes that their reviews led to. Every run in the table kept up, and every answer was right.

| | tidy, 82e4e8d6 | tidy, 081363d5 | messy, Bigtable API, 82e4e8d6 | the same, 081363d5 |
| --- | --- | --- | --- | --- |
| CPU seconds per million | 4.24, 4.08, 3.59 | 3.81, 3.97, 3.78 | 42.2, 46.4, 42.8 | 47.7, 43.9, 47.2 |
| scan p99, ms | 134, 7.3, 4.7 | 4.5, 4.8, 4.6 | 16.2, 17.2, 16.0 | 17.9, 17.5, 17.2 |
| batch p50, ms | 10.0, 10.5, 9.1 | 9.4, 9.6, 9.4 | 10.2, 11.1, 10.5 | 11.5, 10.3, 11.0 |
| batch p99, ms | 188, 494, 128 | 16, 19, 22 | 17.6, 19.5, 17.6 | 19.6, 18.9, 22.4 |
| fill, millions a second | 3.7, 4.5, 5.6 | 5.3, 5.0, 5.5 | 1.24, 1.10, 1.29 | 1.13, 1.21, 1.11 |

The tidy job costs the same. It held both limits in all three runs, and the older version in none. We claim no gain from that: the disk has slow spells, and we did not record it.
The messy job's median CPU is 10% higher, and the ranges overlap. It misses the limit on scans in both versions.

A full server ran between the two, under a time limit of 170 s that was too short: five of its six runs gave no result.
A second attempt lost its figures to a mistake in the command. In the third, every run kept up and every answer was right. The host was short of cores in the first run of 081363d5.

| a full server | 82e4e8d6 | 081363d5 |
| --- | --- | --- |
| CPU seconds per million | 11.7, 10.3, 10.1 | 11.3, 10.7, 10.6 |
| scan p99, ms | 9.6, 8.1, 7.4 | 12.6, 7.8, 7.6 |
| batch p50, ms | 9.7, 8.5, 8.3 | 10.0, 8.6, 8.4 |
| batch p99, ms | 21.7, 15.7, 14.2 | 35.3, 15.8, 14.7 |
