# What the fixes cost

The [last comparison](#all-the-fixes-against-010) has the cost of all the fixes together. The first is of the earliest.

Four fixes lie on the paths of ordinary writes and scans: [B235](bugs/2235-b235-a-write-appeared-after-its-call.md),
[B330](bugs/2330-b330-a-log-of-two-copies-had-no-witness.md), [B331](bugs/2331-b331-a-roll-gave-up-on-its-witnesses.md) and
[B314](bugs/2314-b314-large-call-failed-in-part.md). This comparison measures their cost.
**In calm running three runs of each commit show no clear cost. With a zone down the later commit uses more CPU:
by the medians 70% more in the storage nodes and 19% more in the servers, at the same rate and a like p99 of batches.**

## What was run

Before is `57eaad95`. After is `14a8e6cc`, 62 commits later. Each was built with `go build -o tern ./cmd/tern`.
They ran alternately, three times each, with no warm-up and nothing tuned. A run is these two jobs in turn:

```sh
./tern bench fleet --seed 71 --idle 0 --seconds 20 --json
./tern bench scale --seed 71 --faults=false --trials=false --server-cpus 0-19 --client-cpus 20-31 \
  --servers 60 --stores 40 --tablets 120000 --rate 200000 --batch 100 --writer-clients 256 \
  --seconds 20 --domains 3 --disturb zone-down --json
```

The first has three servers. The second has sixty, calm at first and then with a zone down.

The machine was virtual, with 32 cores of an AMD EPYC. It ran nothing else, but its host had other tenants.

A first comparison of these commits lost its rates and latencies, because its script parsed the whole output as JSON, and not the last line alone.
Its median wall time was 1.6% higher after the fixes and its median CPU time 6.3%, both inside a range that one disturbed run had widened.

## Every run

The runs are numbered in their order. Both jobs reported `ok` in all six. Most figures are cut, not rounded.

| | before: 1 | 3 | 5 | after: 2 | 4 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| **Three servers** | | | | | | |
| readings/s | 1,998,543 | 1,998,420 | 1,998,429 | 1,998,759 | 1,999,255 | 1,998,453 |
| batch p99, ms | 82.11 | 147.58 | 366.59 | 227.71 | 19.99 | 254.07 |
| scan p99, ms | 24.81 | 4.98 | 5.40 | 4.94 | 4.27 | 4.88 |
| CPU s per million | 3.43 | 3.14 | 3.31 | 3.17 | 3.11 | 3.11 |
| server cores | 6.85 | 6.28 | 6.63 | 6.34 | 6.22 | 6.23 |
| **Sixty, warming** | | | | | | |
| readings/s | 197,951 | 198,237 | 197,090 | 197,827 | 197,078 | 198,655 |
| batch p99, ms | 83.19 | 50.84 | 60.19 | 55.61 | 50.55 | 43.00 |
| reading p99, ms | 78.33 | 47.39 | 46.07 | 50.55 | 40.12 | 38.55 |
| scan p99, ms | 51.61 | 10.18 | 9.66 | 8.68 | 8.57 | 5.19 |
| server cores | 5.46 | 4.65 | 5.22 | 5.10 | 5.01 | 4.62 |
| storage cores | 1.34 | 0.95 | 1.17 | 1.06 | 1.07 | 0.90 |
| **Sixty, calm** | | | | | | |
| readings/s | 199,098 | 198,967 | 198,594 | 198,367 | 198,069 | 197,468 |
| batch p99, ms | 36.28 | 34.52 | 51.51 | 40.47 | 39.55 | 33.37 |
| reading p99, ms | 32.15 | 31.32 | 29.15 | 36.06 | 29.59 | 30.17 |
| scan p99, ms | 4.77 | 4.54 | 4.02 | 7.58 | 5.03 | 4.06 |
| server cores | 4.85 | 4.38 | 4.53 | 4.84 | 4.77 | 4.46 |
| storage cores | 0.96 | 0.84 | 0.94 | 0.95 | 0.95 | 0.86 |
| **A zone dies** | rack-2 | rack-2 | rack-1 | rack-3 | rack-3 | rack-1 |
| tablets back, s | 10.24 | 10.73 | 9.69 | 10.17 | 10.29 | 9.63 |
| readings/s | 14,968 | 50,930 | 18,639 | 18,884 | 16,410 | 18,248 |
| batch p99, ms | 10,223 | 9,961 | 9,633 | 10,174 | 10,117 | 9,486 |
| reading p99, ms | 10,035 | 9,748 | 9,502 | 9,994 | 9,986 | 9,404 |
| scan p99, ms | 9,248 | 7,884 | 8,384 | 8,421 | 8,462 | 7,999 |
| server cores | 9.92 | 11.11 | 9.11 | 11.31 | 10.30 | 9.87 |
| storage cores | 2.36 | 2.69 | 2.37 | 3.04 | 2.86 | 2.77 |
| **The zone is down: the phase `disturbed`** | | | | | | |
| readings/s | 198,993 | 198,053 | 198,729 | 199,001 | 197,797 | 197,978 |
| batch p99, ms | 105.59 | 85.82 | 73.34 | 89.47 | 79.16 | 68.03 |
| reading p99, ms | 65.79 | 47.58 | 51.35 | 63.58 | 56.19 | 47.99 |
| scan p99, ms | 9.55 | 7.15 | 7.35 | 10.61 | 8.07 | 7.55 |
| server cores | 6.21 | 6.55 | 5.44 | 8.23 | 7.39 | 6.37 |
| storage cores | 1.56 | 1.59 | 1.30 | 2.96 | 2.65 | 2.16 |
| master cores | 0.72 | 0.82 | 0.68 | 0.98 | 0.91 | 0.78 |
| etcd writes/s | 73 | 74 | 68 | 153 | 149 | 139 |
| **The zone is down: the summary `disturb`, of 9 s** | | | | | | |
| batch p50, ms | 25.99 | 36.09 | 23.80 | 26.75 | 26.01 | 24.46 |
| batch p99, ms | 74.36 | 86.78 | 71.42 | 77.95 | 76.35 | 68.99 |
| scan p99, ms | 6.17 | 6.91 | 5.72 | 6.09 | 6.68 | 7.43 |
| batch p99 over calm | 2.04 | 2.52 | 1.38 | 1.92 | 1.93 | 2.06 |
| scan p99 over calm | 1.29 | 1.52 | 1.42 | 0.80 | 1.32 | 1.82 |
| **The whole run** | | | | | | |
| wall, s | 111.7 | 112.6 | 106.6 | 110.3 | 110.3 | 110.8 |
| CPU of the machine, s | 1,545 | 1,472 | 1,423 | 1,534 | 1,454 | 1,393 |
| waited for the host, s | 2.01 | 2.01 | 6.42 | 13.51 | 2.34 | 0.95 |

## What can be concluded

- Three servers hold two million readings a second on no more CPU: a median of 3.31 s per million before, and 3.11 after.
- Sixty calm servers show no cost in CPU or in the p99 of writes: the medians after lie inside the ranges before.
- With a zone down the storage nodes use more CPU (medians 1.56 and 2.65 cores), and etcd takes twice the writes (73 and 149 a second).
  In both, every run after is above every run before. The servers use more in each pair (6.21 and 7.39 cores), but their ranges overlap.
- The rate holds with a zone down, the p99 of batches is no worse, and the tablets are back in about ten seconds with either commit.

## What cannot

- That calm running costs nothing. Three short runs do not resolve small differences. With sixty calm servers the rate is 0.5% lower by the medians,
  and lower in every run. The p99 of scans is higher in each pair, calm (medians 4.54 and 5.03 ms) and in the phase `disturbed` (7.35 and 8.07), with ranges that overlap.
- Anything about the p99 of batches on three servers: it ranges from 82 to 367 ms before, and from 20 to 254 after.
- The highest rate of either commit, since the load was fixed, or what a wait for a witness adds over a real network.
- Whether the extra CPU and the writes to etcd last beyond the first seconds of an outage.
- What any one fix costs. A cost with a zone down was expected of B330, but the commits differ by many others, and in two pairs a different zone died.

## A second comparison

Before is `26df3ad6`, and after is `6c971d88`. Between them lie the checksums through relays ([B385](bugs/2385-b385-a-relay-could-damage-cells.md)), the marks of scans (B299),
padded probes (B278) and the further waits of a roll (B391, B392). The jobs and the machine were as above, and all twelve reported `ok`.

| | before: 1 | 3 | 5 | after: 2 | 4 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| **Three servers,** at 1,998,000 readings/s | | | | | | |
| batch p99, ms | 37 | 304 | 24 | 56 | 21 | 175 |
| scan p99, ms | 4.9 | 4.8 | 5.0 | 4.5 | 4.3 | 4.7 |
| CPU s per million | 3.67 | 3.49 | 3.34 | 3.43 | 3.38 | 3.21 |
| **Sixty, calm,** at 199,000 | | | | | | |
| batch p99, ms | 39 | 32 | 35 | 34 | 34 | 35 |
| scan p99, ms | 6.4 | 3.6 | 3.8 | 4.7 | 4.1 | 7.0 |
| server cores | 5.61 | 4.80 | 4.81 | 4.68 | 4.97 | 4.66 |
| client cores | 2.05 | 1.75 | 1.75 | 1.84 | 1.82 | 1.87 |
| **A zone dies** | | | | | | |
| batch p99, s | 10.5 | 10.3 | 10.4 | 10.2 | 10.6 | 10.5 |
| server cores | 10.9 | 10.9 | 10.5 | 12.1 | 11.1 | 11.8 |
| **The zone is down** | | | | | | |
| readings/s | 198,176 | 198,431 | 198,041 | 199,135 | 195,357 | 199,593 |
| batch p99, ms | 91 | 99 | 69 | 75 | 98 | 75 |
| scan p99, ms | 7.5 | 10.7 | 6.4 | 8.3 | 11.2 | 8.6 |
| server cores | 8.46 | 7.38 | 6.70 | 6.90 | 7.64 | 7.19 |
| storage cores | 2.87 | 2.56 | 2.29 | 2.29 | 2.57 | 2.41 |

While a zone dies, the nodes use 9% more CPU by the medians, and more in every run. With the zone down, the p99 of scans is higher in each pair, in ranges that overlap. Three runs resolve no other cost.

## A third comparison

Before is `9a1956d3`, and after is `ddd5ec2e`. Between them lie the single commit step (B497 to B499), the client's pauses (B503, B504), the longer history of writes (B517),
a segment's final mark (B460), the bound on a scan's read-ahead (B436) and the roll call of expiry (B437). The jobs and the machine were as above, and all twelve reported `ok`.

| | before: 1 | 3 | 5 | after: 2 | 4 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| **Three servers,** at 1,999,000 readings/s | | | | | | |
| batch p99, ms | 29 | 43 | 304 | 85 | 22 | 25 |
| scan p99, ms | 5.0 | 4.6 | 4.7 | 5.6 | 5.2 | 4.6 |
| CPU s per million | 3.71 | 3.35 | 3.28 | 4.03 | 3.51 | 3.30 |
| **Sixty, calm,** at 198,000 | | | | | | |
| batch p99, ms | 78 | 47 | 41 | 42 | 47 | 40 |
| scan p99, ms | 25.2 | 11.0 | 5.4 | 6.9 | 14.2 | 5.7 |
| server cores | 7.04 | 4.85 | 4.87 | 4.92 | 4.88 | 4.83 |
| **A zone dies** | | | | | | |
| batch p99, s | 11.7 | 10.1 | 8.2 | 11.2 | 10.2 | 10.7 |
| server cores | 13.7 | 11.0 | 12.5 | 12.6 | 10.9 | 11.0 |
| **The zone is down** | | | | | | |
| readings/s | 199,531 | 198,862 | 198,126 | 197,813 | 198,866 | 195,000 |
| batch p99, ms | 68 | 95 | 83 | 75 | 68 | 87 |
| scan p99, ms | 16.3 | 16.1 | 13.7 | 9.0 | 12.6 | 11.5 |
| server cores | 7.74 | 8.29 | 7.73 | 7.26 | 6.63 | 7.66 |
| storage cores | 2.35 | 2.84 | 2.66 | 2.45 | 2.20 | 2.56 |

Three servers use 5% more CPU by the medians, and more in each pair, in ranges that overlap. Three runs resolve no other cost. The later fixes of B428, B562, B566 and B567 were not timed.

## All the fixes against 0.1.0

Before is `57eaad95`, and after is `4722ddb3`. Later commits change only imports, the bridges and the erasure that follows `tern compact`. The jobs and the machine were as above, and all twelve reported `ok`.

| | before: 1 | 3 | 5 | after: 2 | 4 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| **Three servers,** at 1,998,000 readings/s | | | | | | |
| batch p99, ms | 24 | 143 | 274 | 415 | 28 | 22 |
| scan p99, ms | 6.1 | 5.0 | 4.7 | 5.3 | 4.5 | 4.9 |
| CPU s per million | 3.78 | 3.33 | 3.16 | 3.48 | 3.26 | 3.43 |
| **Sixty, warming** | | | | | | |
| batch p99, ms | 67 | 57 | 47 | 57 | 66 | 68 |
| scan p99, ms | 23.6 | 8.3 | 7.9 | 30.6 | 27.8 | 21.7 |
| **Sixty, calm,** at 198,000 | | | | | | |
| batch p99, ms | 35 | 31 | 34 | 45 | 42 | 46 |
| scan p99, ms | 4.7 | 4.0 | 5.2 | 34.6 | 14.3 | 15.0 |
| server cores | 5.02 | 4.67 | 4.53 | 4.81 | 4.62 | 4.66 |
| storage cores | 1.06 | 0.91 | 0.88 | 0.92 | 0.88 | 0.87 |
| **A zone dies** | | | | | | |
| tablets back, s | 10.5 | 10.0 | 9.7 | 10.5 | 10.5 | 9.6 |
| server cores | 11.9 | 10.0 | 9.8 | 12.1 | 12.0 | 10.6 |
| **The zone is down** | | | | | | |
| readings/s | 198,800 | 199,074 | 199,244 | 197,223 | 198,997 | 199,429 |
| batch p99, ms | 75 | 67 | 68 | 77 | 86 | 76 |
| scan p99, ms | 10.2 | 7.8 | 7.8 | 8.2 | 29.4 | 9.0 |
| server cores | 5.83 | 5.40 | 5.65 | 6.92 | 6.85 | 6.86 |
| storage cores | 1.39 | 1.31 | 1.38 | 2.38 | 2.27 | 2.30 |

- Three servers show no cost that three runs resolve, and nor does the time for which a zone's tablets are away.
- **Sixty calm servers answer more slowly, on the same CPU.** By the medians the p99 of scans has gone from 4.7 to 15 ms, which misses its goal, and that of batches from 34 to 45. Every run after is above every run before.
  The cause has not been sought. Such tails first show in the third comparison, at both of its commits.
- With a zone down the servers use 21% more CPU and the storage nodes 67% more, and the p99 of batches is 13% higher.

The README's other two workloads ran in the same way, with `25845031` as the later commit. All twelve reported `ok`, and held their rates.

| | before: 1 | 3 | 5 | after: 2 | 4 | 6 |
| --- | --- | --- | --- | --- | --- | --- |
| **2,000 tablets a server, cold caches** | | | | | | |
| batch p99, ms | 20 | 20 | 22 | 22 | 19 | 23 |
| scan p99, ms | 7.4 | 7.3 | 8.4 | 9.6 | 7.5 | 10.3 |
| CPU s per million | 11.5 | 11.1 | 12.0 | 12.4 | 11.2 | 11.9 |
| **Text keys, through the Bigtable API** | | | | | | |
| batch p99, ms | 26 | 27 | 27 | 27 | 26 | 28 |
| scan p99, ms | 13.9 | 13.9 | 14.1 | 13.6 | 16.0 | 13.5 |
| CPU s per million | 23.7 | 24.9 | 23.5 | 24.0 | 21.8 | 22.5 |

With cold caches the p99 of scans is higher in each pair, in ranges that overlap. Imports were not timed, though a compressed file is now read twice (B601). So is a Parquet page (B616): on other cores, a million rows took 2.7 to 3.1 CPU seconds with that, and 2.7 to 3.0 without.
