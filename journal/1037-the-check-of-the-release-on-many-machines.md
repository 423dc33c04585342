# The check of the release on many machines

## The question

Written before the machines were started.

Does the release keep every acknowledged row, answer rightly and keep its limits of time for half an hour at 2 million readings a second, through relays and on real disks, while processes, machines and zones fail?
[The last such check](460-the-check-on-eleven-machines.md) had four servers, and came before relays and journals. One machine of 32 cores cannot answer: 60 servers carry only 1.57 million on it.

The checkers need about 40 cores. Each machine has 8 GiB of disk on which a power cut drops what is not synced, and all its traffic goes through a tunnel of one core.
So the smallest cluster has about 15 workers for the data, and enough servers for six relays. A few minutes on the same machines prove the scripts first.
