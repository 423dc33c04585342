# What the fixes cost

Four fixes lie on the paths of ordinary writes and scans: [B235](2235-b235-a-write-appeared-after-its-call.md),
[B330](2330-b330-a-log-of-two-copies-had-no-witness.md), [B331](2331-b331-a-roll-gave-up-on-its-witnesses.md) and
[B314](2314-b314-large-call-failed-in-part.md). This comparison was to measure their cost.
**It does not settle that: its rates and latencies were lost, and only the totals of whole runs remain.**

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

The machine was virtual: 32 cores of an AMD EPYC, 128 GiB, Linux 6.18, ext4 and Go 1.26.8. It ran nothing else, but its host had other tenants.

## Every run

The host measured the CPU time of the whole machine, load generators included, and how long its cores waited for the host's.

| order | commit | exit codes of the jobs | wall, s | CPU, s | waited for the host, s |
| --- | --- | --- | --- | --- | --- |
| 1 | before | 0, 0 | 132.7 | 1,930 | 418.9 |
| 2 | after | 0, 0 | 119.1 | 1,695 | 44.1 |
| 3 | before | 0, 0 | 114.3 | 1,594 | 25.9 |
| 4 | after | 0, 0 | 116.1 | 1,715 | 43.6 |
| 5 | before | 0, 0 | 109.9 | 1,543 | 4.3 |
| 6 | after | 0, 0 | 110.2 | 1,561 | 2.0 |
| median | before | | 114.3 | 1,594 | 25.9 |
| median | after | | 116.1 | 1,695 | 43.6 |

## What was lost

With `--json` a benchmark prints its report for people, and then one line of JSON, as documented. The script around the jobs gave
the whole output to `jq`, which refused it, and the output was not kept. A repeat must take the last line: `tail -n 1 | jq`.

## What can be concluded

- Both jobs ended without an error in all six runs, also with a zone down.
- The median wall time is 1.6% higher after the fixes, and the median CPU time 6.3%. Both lie inside the range of the runs before.
- Runs that waited longer for the host tended to use more CPU. The quietest pair, 5 and 6, differs by 0.3% in wall time and 1.2% in CPU. That is one pair.

## What cannot

- That the fixes are free. The range before is wide because of run 1, which the host disturbed. In both other pairs the later commit used more CPU, by 7.6% and 1.2%.
- Anything about readings a second, any p99, the CPU of one job or phase, or whether the targets of speed are still met. The totals include setting up and checking, and the steady phases have a fixed length.
- What B330's wait for a witness adds to a write while a zone is down. That is where a cost is most expected.
- What any one fix costs, since the commits differ by many others.
