# The check of the packages, the chart and their step in CI

A model that had written none of [995](995-packages-and-their-checks.md) read it as an operator would, and ran it.

## Found and fixed

| finding | fix |
| --- | --- |
| `helm upgrade --set image=…` forgets `zones` and `replicas`, and so would delete the storage nodes' sets. Their volumes would stay. | The chart looks up the running sets, and refuses. CI gives the guard rendered sets. Once, on a bare kube-apiserver, it refused two such upgrades and took one with `--reuse-values`. |
| A purge deleted `tern.env`, with the nodes' names and a bucket's keys, and kept the data that needs them. | The file is no conffile. `postinst` makes it if there is none. |
| On a machine that was set up by hand, the old program and unit hide the package's. | `postinst` and the manual name them. The package does not delete what it does not own. |
| The tutorial's `apt-get install` has no network, and would fail once Debian had a newer mosquitto than the machine. | The checks see no lists of apt. |
| The dashboard's check had one chance to provoke an error, and took an infinity for a number. | It tries until Prometheus has the error, and wants a finite number. |
| Any failure of a second `tern init` passed for a refusal. | The check reads the reason. |
| Without root, namespaces or overlays, the step failed. | The checks skip and say why. The chart's lint is a job of its own. Only the lack of namespaces was tried. |

## The benchmark's Bigtable driver

It now retries `UNAVAILABLE` and `DEADLINE_EXCEEDED`, as stock clients do for writes with timestamps, and resumes a scan after its last whole row. The callers time all attempts together.
`TestAnUnknownOutcomeIsNotSentAgain` asserted the opposite. `TestWritesAreRetriedAsStockClientsDo` replaces it: `INTERNAL` and `NOT_FOUND` still end the run, and no acknowledged row is sent twice.

## The version

It is a constant, and a test ties the chart and the changelog to it. The module's version would be 0.1.0 only in a clone that has the tag, and never under `go run`.

## Runs

At load averages of about 150, on 32 cores:

- Each of the six checks passed 30 times of 30.
- The whole step took 98 s and 245 core-seconds with warm caches. `go install` is 123 of those, and the seven checks 67.
- It passed in a fresh clone, on an overlay without buildah, sudo, mosquitto, Chromium, nftables, yq, apt's lists or the project's cache. With an empty cache of modules, `go install -n` and nfpm's download passed.
- Both architectures built, before these fixes.

## Left

Nothing here ran systemd, Docker, Grafana, a pod or the arm64 program, or fetched Helm without micromamba.
Kubernetes restarts a server that exits with code 3. The chart's guard sees nothing under `helm template` or `helm rollback`.
