# The main job after the last losses were fixed

The commit step, the salt, a file for each table and the Bigtable API's milliseconds all lie on the main job's path. This is what they cost together.

5206ee07 and baab5161 ran in turn, three times each, on a virtual machine with 32 EPYC cores that ran nothing else. Each used its own `tern bench`, since a client of one cannot reach a cluster of the other.
Every answer was checked and right, and every run carried its rate.

```sh
tern bench fleet --seed 71 --idle 0 --seconds 20
tern bench fleet --seed 71 --idle 0 --seconds 15 --many-tablets --cold --devices 16000 --rate 600000
tern bench fleet --seed 71 --idle 0 --seconds 15 --messy --api bigtable --devices 8000 --rate 150000
```

| workload | commit | scan p99, ms | batch p99, ms | CPU seconds per million |
| --- | --- | --- | --- | --- |
| tidy, 2,000,000 a second | 5206ee07 | 156, 5.2, 5.7 | 239, 473, 369 | 3.63, 3.56, 3.53 |
| | baab5161 | 4.9, 4.6, 4.6 | 147, 322, 21 | 3.28, 3.12, 3.31 |
| cold, 600,000 | 5206ee07 | 7.5, 8.3, 8.1 | 20, 22, 20 | 11.2, 11.3, 11.3 |
| | baab5161 | 8.3, 10.8, 7.6 | 21, 29, 20 | 11.8, 12.3, 11.6 |
| messy, Bigtable API, 150,000 | 5206ee07 | 12.6, 12.6, 13.1 | 27, 25, 28 | 25.5, 23.0, 23.6 |
| | baab5161 | 11.3, 11.9, 11.6 | 25, 25, 29 | 22.0, 23.2, 22.1 |

- Tidy rows took 8% less CPU, and cold ones 4% more, by the medians. Both lie outside the old range. Neither was traced to one change.
- At 2 million a second, batches missed their limit in five runs of six. That is near what the one disk takes ([307](307-when-the-disk-stands-still.md)).
- A file for each table does not show here, with one table. A server with 600 tables recovered in 3.1 s where 5206ee07 took 1.6, in single runs on a busy machine.

## Again at f063d68c, on a busy host

The first and the last command, with seed 72. Every answer was right. The host kept the machine's cores waiting for 137 to 908 s in five of the six rounds, so these say little about speed.

| workload | commit | million readings a second | scan p99, ms | batch p99, ms | CPU seconds per million |
| --- | --- | --- | --- | --- | --- |
| tidy | 5206ee07 | 1.16, 2.00, 1.81 | 5,763, 12, 38 | 9,716, 164, 2,152 | 5.9, 3.7, 4.1 |
| | f063d68c | 2.00, 2.00, 1.59 | 42, 5.1, 230 | 409, 318, 4,764 | 3.9, 3.4, 4.3 |
| messy | 5206ee07 | 0.15 | 115, 13, 29 | 123, 26, 41 | 30, 22, 34 |
| | f063d68c | 0.15 | 17, 12, 13 | 32, 28, 26 | 30, 22, 24 |

The second round of f063d68c was the one that did not wait.
