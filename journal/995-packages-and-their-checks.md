# Packages, an image and a chart, checked on throwaway machines

## Problem

Tern could be installed only from a clone. CI is at its time limit, and has no Docker engine, no Kubernetes and no running systemd.

## Options

| question | taken | not taken |
| --- | --- | --- |
| the packager | nfpm, under a short script. It builds in 30 core-seconds. | goreleaser, which does far more than is needed |
| where a check runs | an overlay of the machine, with its own network | the machine itself, which would keep the package, and could not give out the manual's ports |
| `tern init` in the chart | a plain job, on the first install | a hook, which with `--wait` runs once the pods are ready, and so never |
| restarts of masters and storage nodes | `OnDelete` | a rolling update, which cannot ask `tern safe-to-stop` |
| failure domains | a StatefulSet for each zone | one set, whose pods do not know their zone |
| pods' certificates | one that lists their names | a wildcard, which `tern certs` refuses |

## Choice

`deploy/release`, and six checks in `test/install`. CI builds only its own architecture: on a crowded machine, a cold build took 253 core-seconds for amd64 and 318 for arm64.
The step `build` now shares the first of those. `go install` took 120 core-seconds, and each check 5 to 26, without the nodes that still ran at its end.

Once, outside CI, Helm 4.2.0 installed the chart with and without zones on a bare kube-apiserver 1.34.3. The restricted Pod Security profile gave no warning, and an upgrade removed the job. No pod ran.

## Wrong guesses

- The tutorial first published 1,440 readings, and the plot had 1,438: a day's plot ends at a bucket's end, so the oldest two lay before it. It now publishes 720, which also fit mosquitto's default queue.
- The dashboard's check first ran the main job through the Bigtable API. At a load average of 280 it failed once, with "the gateway is catching up after a pause".
  A gateway that has stood still answers `UNAVAILABLE` by design, and `tern bench` does not repeat such a call. The check now runs the native job, and makes Bigtable reads of its own.
- One call does not make a rate. A counter with labels first appears at 1, so Prometheus sees no rise. The dashboard likewise misses the first error of each kind.

## Later details, as of cluster version 7

`.ci/run install` runs these checks outside the checkout, for the machine's own architecture. The arm64 program has been built, and never run.
A machine without root, namespaces or overlays builds the packages and lints the chart, and reports the rest as skipped.

| way | CI | not tried |
| --- | --- | --- |
| package | installs it, sets up three hosts by the manual, starts the unit's command as its user, and runs the main job | A running systemd: the units only pass `systemd-analyze verify`. Ubuntu. |
| `go install` | fetches the commit from a local git URL, and runs the main job | A public URL |
| tutorial | runs its five commands, and opens its link in Chromium | A machine that lacks mosquitto beforehand |
| image | builds it on `scratch` with buildah, and runs the main job in it, in a chroot | Docker, and the distroless base |
| archive and dashboard | unpacks it, and has Prometheus answer every query from a cluster under load | Grafana itself |
| chart | see Kubernetes | Kubernetes itself |
