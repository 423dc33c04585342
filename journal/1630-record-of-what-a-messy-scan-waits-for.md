# Record: what a scan of messy rows waits for

[1452](1452-record-of-messy-rows.md) left a median of 6 ms and a p99 of 12, even at half the rate. A trial build timed each stage of every scan, in the generator, the gateway and the owner.
It ran on a machine of 32 EPYC threads that ran nothing else, with the nodes on 12. Every answer was right.

```sh
tern bench fleet --seed 71 --idle 0 --seconds 6 --messy --api bigtable --devices 4000 --steps 300000,600000 --server-flags='--buffer-bytes=512MiB --log-bytes=512MiB'
```

## The stages

These are means in ms, from the calmest run with no switch. "Usual" is percentiles 40 to 60, and "slow" 98 to 99.8, by each process's own total. The generator reads while the gateway sends.

| | 300,000: usual | slow | 600,000: usual | slow |
| --- | --- | --- | --- | --- |
| **the generator** | **6.0** | **12.1** | **6.7** | **20.8** |
| until the first response | 2.2 | 4.5 | 2.3 | 10.9 |
| reading chunks | 3.2 | 5.6 | 3.9 | 3.8 |
| waiting for later responses | 0.4 | 1.5 | 0.3 | 5.9 |
| **the gateway** | **3.3** | **7.1** | **3.8** | **17.5** |
| waiting for the owner | 1.2 | 3.6 | 1.6 | 8.5 |
| its gate | 0.03 | 0.03 | 0.04 | 1.4 |
| blocks to chunks | 1.2 | 2.3 | 1.4 | 4.4 |
| the socket, and room for it | 0.6 | 1.0 | 0.6 | 2.9 |
| **the owner** | **0.9** | **3.3** | **1.2** | **7.5** |
| snapshot and scan | 0.8 | 2.1 | 0.9 | 4.1 |
| the fence check | 0.1 | 0.9 | 0.2 | 2.8 |

- **Over half of a usual wait was the generator's own reading,** which took longer than the gateway's writing. It has a quicker way now for usual chunks: `BenchmarkReadADay` went from 5.7, 8.9 and 5.7 ms to 2.3, 2.3 and 2.7, on a busy machine.
  **That changes the measure, and not the product.**
- **At 600,000 a slow scan is slow in every stage of the cluster,** three times over or more. The nodes use about 10 of their 12 cores, so we take it to wait for those. No one lock or queue stands out.
- In three of the five quiet runs the cluster fell behind for a while. A slow scan then stood at the gateway's gate for 20 to 56 ms. Two of the three also lost some time to the host. We did not show what else filled the cores.

## Trials

One run each, so only a large effect could show. None did.

| | the cores waited for the host, s | CPU s per million | scan p99 at 300,000 | at 600,000 |
| --- | --- | --- | --- | --- |
| no switch | 106; 4.4; 0.3 | 22.0; 18.2; 16.9 | 34; 13; 12 | 1,397; 105; 20 |
| four connections to each gateway | 2.2 | 18.2 | 14 | 77 |
| a call's turn at its connection is a whole response, and not 32 KiB | 0.3 | 17.1 | 13 | 73 |
| Reno for BBR | 0.2 | 16.9 | 12 | 19 |

## What is left

The profile is as flat as in 1452. `BenchmarkChunksOfStoredBlocks` times the gateway's part alone: its largest item, copying rows out of a tile, is a tenth of it.
By the profile, fewer passes for lengths would save 0.5% of the cluster's CPU, sending a response uncopied 1.3%, and goroutines that begin with enough stack about 1%. None was built. **The goal of 11 CPU s per million is missed.**

## With the quicker generator

The same command, three times each in turn, on a quiet host. Every answer was right, and every rate was carried. The nodes' code for this job is the same on both sides, with flushes still paced.

| | before | after |
| --- | --- | --- |
| **at 300,000:** scan p50, ms | 6.3, 5.8, 5.6 | 5.0, 4.7, 5.0 |
| scan p99 | 12.2, 11.9, 11.4 | 10.4, 9.4, 11.0 |
| CPU s per million | 17.3, 16.4, 15.3 | 16.3, 15.3, 16.0 |
| **at 600,000:** scan p50 | 8.5, 6.2, 6.4 | 5.6, 4.9, 5.3 |
| scan p99 | 86, 12.7, 43 | 24, 11.1, 13.0 |
| batch p99 | 114, 34, 60 | 46, 32, 36 |
| CPU s per million | 17.8, 15.6, 16.1 | 16.8, 15.1, 16.3 |
| the generator's | 19.4, 18.5, 18.6 | 16.4, 15.9, 16.2 |

The scans' limit is still missed. The generator's threads share physical cores with the nodes', which may be why the tail at 600,000 fell by more than its reading did.
