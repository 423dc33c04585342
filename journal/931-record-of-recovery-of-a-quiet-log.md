# A record of the recovery of a quiet log

`tern bench recovery --seed 43 --log-bytes 4MB --rate 50000` stores 1.4 MB, so its log stays in the journals of its group's volume. Long logs are hot, and spread as before: see [912](912-record-of-speed-with-relays-and-journals.md).
These ran in turn on eight quiet cores, with a disk that others used. The new version has [928](928-one-processor-for-a-lightly-loaded-server.md).

| | 82e4e8d6 | now |
| --- | --- | --- |
| all 2,000 tablets serve after, s | 0.25, 0.19, 0.26 | 0.22, 0.26, 0.24 |
| survivors' CPU, s | 0.73, 0.67, 0.87 | 0.74, 0.90, 0.79 |
| the others' batch p99, ms | 72, 8, 11 | 17, 17, 15 |
| their scan p99 | 4.0, 4.9, 7.5 | 4.1, 10.6, 7.4 |

Nothing that the journal replaced is left to delete. Segments' own marks serve hot logs, checkpoints and version 3, and etcd is paced for clusters that have too few nodes to name witnesses.
