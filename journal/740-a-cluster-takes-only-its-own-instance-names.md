# A cluster founded by `tern init` takes only its own instance names

## Problem

[B43](bugs/543-b43-another-cluster-took-bigtable-writes.md): without TLS, a cluster that takes over an address takes the Bigtable calls that were meant for the last one. The first fix protected only clients that gave the cluster's own name, and nothing made them.

## Options

| option | result |
| --- | --- |
| Take any name, and advise the cluster's own | The default loses writes. |
| A flag on each server | Servers could disagree, and a change would need restarts. |
| Bind a cluster to the first name that calls it | The first caller may be the stray one. |
| A list in etcd, written with the cluster's ID | Chosen. |
| Close an upgraded cluster when its first name is added | That would cut off the programs whose names come second. `tern instance restrict` is a step of its own. |

## Choice

`tern init` writes the list, which is empty without `--instance`, in the transaction that founds the cluster, so there is no moment at which it is open. `tern up` writes "any", since it listens on loopback and stands in for Google's emulator.
No record means an upgraded cluster, which takes any, and whose status says so. The storage nodes' copy of the records has the list.

Each gateway follows the list by a watch. Before it refuses a name it reads the list again, at most ten times a second, so a script can add a name and use it at once.
The refusal leaves out the cluster's own name, or the owner of a stray client might copy it from the message.

**What is left** is a documented limit. Two clusters that both take a name get the same bytes from their own clients and from each other's, as entry 543 argues and its four reviews could not refute.

## Wrong guess

Entry 543 held that to refuse other names would stop every program written for Bigtable. It stops them only until one command has been run, and not at all after `tern up`.
`tern instance add` was to be the only way, but masters answer no command until storage nodes run, which a script that founds with `--without-stores` cannot wait for.
The gateway first took the cluster's ID from what its node had last seen, which is empty whenever the last check of the masters has failed.

## Tests

- New: `e2e.TestAClusterFoundedByInitTakesOnlyItsOwnInstanceNames`, `registry.TestAnUpgradedClusterTakesAnyInstanceUntilToldOtherwise`, `admission.TestARefusalRestsOnAFreshReadingAndStrayCallersCauseFew`.
- `e2e.TestBugAnotherClusterTakesTheWritesOfABigtableClientThatNamesNone`, an expected failure, is replaced by `e2e.TestTwoClustersThatTakeOneNameBothAnswerToIt`. That asserts the limit, and that a restricted cluster refuses the same five calls.
