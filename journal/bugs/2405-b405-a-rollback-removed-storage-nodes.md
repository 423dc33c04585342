# B405: `helm rollback` could remove storage nodes

## How it showed

It was K15, known from reading the chart. Nothing here has run on Kubernetes.

## Cause

The guard runs while Helm renders, and a rollback applies what was rendered earlier.

## Fix

Each revision has a job that Helm runs before a rollback to it. It fails if the cluster has a storage node that the revision lacks. Argo CD, which renders blind, is told to prune no set with data.

`helm.sh/resource-policy: keep` would not stop a lower count of replicas, and would leave pods after an uninstall. A plain `helm template` can see no cluster, so no chart can guard it.
Without `zones` the failure domain is still the machine, as it is outside Kubernetes: a zone is promised only with `zones`.

## Test

`test/install/lint-chart` checks the job's list, and `test/install/chart.sh` runs the job against a cluster.

## Cost

A hidden command. While the masters do not answer, a rollback needs `--no-hooks`.
