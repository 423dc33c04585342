# The check of the release by a new user

A model followed the README and the manual of a27410120, in a fresh clone with empty Go caches. Each cluster had a throwaway overlay of the machine, with its own network.
Other work kept the load average between 220 and 350, so no time here is a measurement. No data was lost, and no answer was wrong.

## What worked

| pages | tried |
| --- | --- |
| README | The first build (54 s), the demo and its Ctrl-C, and "Using it" pasted as one block |
| installing, tutorial | `deploy/release` for both architectures; the package and the tutorial, through `test/install` |
| keys, queries, http, ingest | Every command block, with a real mosquitto and Kafka, and the replay of a dead letter |
| cli, backups, quotas, time, monitoring | Most commands, `tern up --secure`, and a profile |
| bigtable, client, security, examples | Instances, the four examples, `Dump.java` and its import, the Go client from another module, and the three clients with TLS |
| operations, runbooks | Three hosts with TLS, one host's rolling restart, a new disk, a new certificate, a fourth host, both drains, and a replaced master. A script stood in for `systemctl`. |
| bucket, tiering, copying-backups, offsite | Their commands against versitygw, the drill, and the restore of a dropped table |
| developing | The quick look of `tern bench fleet`, 20 s of `tern bench chaos`, and `tern init --without-stores` |

## What failed

- **The quick look of `test/outside` exited with 2** (seed 2). Every answer was right, but its first batch waited 1.87 s and a scan 1.22 s, before any fault.
  That fits B104 on full cores. The cause was not proven, and the run was not repeated.
- **`tern recover-master` gave no serving cluster.** The masters were stopped in turn, and the first one's folder was used. It ended at revision 417, and a storage node had seen 418, so the master waited.
  The manual describes that refusal, and its first step now links there. Neither another folder nor `--accept-loss` was then tried.
- `tern table alter --dry-run` goes with `--set` alone, which the manual now says.
- The manual's index sent readers to the wrong page for the sizes of keys. The scan of a rollup prints bytes, with no warning. The changelog had two lines twice, each once in a stale form. All are mended.

## What was not tried

- For lack of the systems: a running systemd, Docker, Kubernetes, Grafana, Amazon's S3, arm64, and the benchmarks on many machines.
- For lack of time: Helm, Prometheus's configuration, `accept-loss`, `forget-store`, YCSB, the peers, HBase, the benchmarks at full size, and the commands for the simulation and the promise check.
- Left to other checks: the test command and the upgrades.
