# The phases of a run of CI

## Problem

Builds, links and planted bugs ran beside tests that have real deadlines, and one such test failed ([B1151](bugs/3151-b1151-builds-ran-beside-tests-with-deadlines.md)). The goal of 15 minutes is withdrawn. A run should take about 30.

## Options

- **Cores of their own for the builds.** Not built. They would still share the disk, and [760](760-one-queue-for-all-tests.md) lost 32 tests to slow fsyncs.
- **Only `compat` alone.** It leaves 1,600 other jobs beside the builds.
- **Planted bugs after the real-clock tests.** The builds begin with chains that leave cores idle, and the planted bugs end with a tail that does. Together they fill each other's gaps.
- **Nothing at all beside the five tests that call `OwnCores`.** The simulation would have to drain first, for about a minute of an idle machine. It has idle priority and no disk, so it stays.
- **Builds first, then real-clock tests, then `compat`, with the simulation in the gaps.** Built.

The real queue was run on a fake clock, with the recorded costs. Their CPU seconds were multiplied by 1.35, since they add up to 30,700 and the last whole run took 41,400. These are a model's times, on 32 cores:

| a real-clock test is charged so many times its average | its phase ends after | all, with 1,024 trials | with 2,048 |
| --- | --- | --- | --- |
| 1.6, as before | 24:19 | 27:19 | 32:27 |
| **2** | 27:03 | 30:04 | 32:26 |
| 2.4 | 29:30 | 32:31 | 32:31 |

In the model the builds take 9:48, and `compat` 3:00. Since it no longer builds, `compat` has taken 2:21 on four cores.

## Choice

The phases, and a charge of 2. A simulation starts only while the builds leave cores free, since it can wait and the real-clock tests cannot begin. For the same reason preparations have the ordinary priority, and planted bugs a low one.

**The 2,048 trials are back.** The tests that take a share of the budget cost 2,900 CPU seconds at 512, so with `TestEveryStep` this adds about 9,400. Eight more tests are cut into jobs, each with the 512 that it had.
Their lines in `.ci/costs.tsv` were multiplied, and not measured. The model then gives 27:35 with the recorded costs, and 30:47 with the factor. `-quick`, a repeat and each round of a search keep 512, and the detector its budget.
Nothing else that [1161](1161-a-gate-of-fifteen-minutes.md) cut fits: all of `test/sim` under the detector is recorded at 8,400 CPU seconds, and `test/e2e` at 3,900.

The runner was also read for other causes of failures by chance. None of these has been seen to fail a run:

| what | change |
| --- | --- |
| A download had three tries, with 40 s of pauses. | It has five, with 220 s. |
| `apt-get update` succeeds when a list could not be fetched, so it was not tried again. | It is. |
| A job could find `gcc` or Python's `venv` while another job was half way through installing it. | It waits for that job. |
| Packages were installed, and their libraries replaced, while tests ran. | The phases end that. |
| Prometheus was downloaded in every run. | Once for each checkout. |
| npm has been seen to hang, and the console's checks gave it 15 minutes a try. | Five. |

Two tests of etcd's quota still build a program of their own, within their set of cores.

The first whole run, of 78dfd7d3, shared the machine with other work, at a load of 200 to 300. Its builds ended after 13:45. It was stopped after 32 minutes, with 59% of the real-clock work begun, and next to no simulation finished.
Real-clock tests took 1.3 times their recorded seconds, and 1.25 times their CPU seconds. So on a quiet machine we expect 30 to 35 minutes. That has not been measured.

## Wrong guesses

That the recorded costs say how long a run takes. They come to three quarters of the last whole run, and the difference was not traced.
