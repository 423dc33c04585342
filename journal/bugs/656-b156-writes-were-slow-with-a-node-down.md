# B156: writes were up to a hundred times slower with a storage node or a zone down

## How it showed

With one zone of three dead, a lone write took 66 ms beside 60 storage nodes, and 157 ms beside 180. At 7b6468c it took under one. With one of three nodes frozen it took 10 ms, and eight lone writers fell from 750 writes a second to 390.

## Cause

Each write without a third copy waited for a witness, and with a whole domain down the only one was etcd. A log called that once in 1.5 ms for each storage node of the cluster, however few servers there were.

## Fix

A segment that has left a node out needs no witness. Until the log has one, the storage nodes that it names are asked, with no pause. See [the decision](../710-a-log-that-left-a-node-out.md).

## Test

`sim.TestNoWriteWaitsForANodeThatIsKnownToBeDown` and `sim.TestNamedWitnessesAreNotPacedAndSpareEtcd`. Before, 100 writes there took 25 s on the fake clock, where healthy ones take 1.3 s.

## Cost

The two versions ran in turn, three times each, on 32 EPYC cores with one disk and nothing else. These are the least and the most of the mean write inside the server, in ms, from `bench/degraded/run.sh`.

| storage nodes | version | all up | the first 2 s | from 8 s on |
| --- | --- | --- | --- | --- |
| 3, one frozen | 82e4e8d6 | 1.50 to 1.76 | 15.4 to 15.9 | 5.08 to 5.30 |
| | 1e148d19 | 1.60 to 1.65 | 5.11 to 5.61 | 1.34 to 1.43 |
| 60, a zone frozen | 82e4e8d6 | 1.56 to 1.62 | 59.7 to 60.7 | 54.8 to 56.4 |
| | 1e148d19 | 1.61 to 1.68 | 2.36 to 2.44 | 1.29 to 1.42 |
| 180, a zone killed | 82e4e8d6 | 1.56 to 1.80 | 153 to 192 | 155 to 156 |
| | 1e148d19 | 1.55 to 1.96 | 2.56 to 3.38 | 1.42 to 1.60 |

The second column of figures is what the named nodes gain by themselves, and the third what leaving out does. In a cluster of three the first 2 s still go through etcd, at over three times the healthy time.

A healthy cluster pays nothing that showed. `tern bench scale --faults=false --trials=false --servers 24 --stores 18 --tablets 4800 --rate 200000 --seconds 12 --seed 7` ran in the same turns.
The later commit has other changes too, so these are not credited to this one.

| version | a batch's p50, ms | p99, ms | etcd's writes a second |
| --- | --- | --- | --- |
| 82e4e8d6 | 22.6 to 26.0 | 39.3 to 59.8 | 123 to 137 |
| 1e148d19 | 21.4 to 22.1 | 34.8 to 35.9 | 59 to 61 |

A zone was not taken down under that load. Each witness tells etcd of each log that it has noted once a second, so by calculation 600 logs that all lag make up to 1,800 reports a second, where they made 2,400.
