# 723: etcd in three packages, and its tricks in one file

## Problem

`meta/etcd` had 4,800 lines for three jobs: a client, a member, and reading a stopped member's files. Seven tricks on etcd's insides lay in seven files, and a new version of etcd could undo any of them without a sign.

## Options

| cut | outcome |
| --- | --- |
| Client, `embedded`, `offline` | Mechanical. The client exports a few more names. |
| A fourth package for rejoining, runs and forks | Those are methods of `MemberConfig` and `ports`, and their tests reach into both. It would be a redesign of the most delicate code here, for no change in behaviour. |

## Choice

The first. `embedded/internals.go` has the tricks: Raft's paths, the log line that stops a revocation, the recovered panic, the words of fatal errors, the IDs of leases, the run in a URL's fragment, and Raft's status from `expvar`.
`TestEtcdIsTheVersionThatTheTricksWereCheckedWith` fails when `go.mod` names another etcd or raft. Every test keeps its name.

## Wrong guesses

That `Recover` belongs in `offline`. It starts a member, so it stays in `embedded`.

## Later details, as of cluster version 7

| package in `meta` | part |
| --- | --- |
| `registry` | the records themselves |
| `timeline` | the rules of the vote, without I/O |
| `continuity` | each node's checks, votes and stamps |
| `snapshot` | the copy of the records on three storage nodes, and recovery from it |
| `etcd/embedded` | a master's member of etcd. All that rests on etcd's internals is in `internals.go`. |
