# B43: Another cluster at the address that a Bigtable client calls took its writes

## How it showed

It was found by reading, and the guarantees admitted it. In the test, a second cluster acknowledges writes, answers reads and deletes a table for a client of the first.

## Cause

A native client names its timeline on every connection. A Bigtable client names only a project and an instance, and the gateway took any.

## Fix

Each cluster has an instance name, `tern-` and 16 hexadecimal digits of the hash of its ID, which `tern status --all` shows. Every gateway refuses a name of that form that is not its own.

A flag that lists a cluster's names was the other way. But it is the other cluster that has to refuse, and that is typically one that somebody has started for a trial, with no flags.

**What is left.** A client that gives another name sends the two clusters the very same bytes, and remembers nothing of either. They can be told apart only by refusing all such names, and then no program
that was written for Bigtable or its emulator would run unchanged. A copy of a cluster has the original's name, and a gateway of an earlier version takes any.

## Test

`e2e.TestBugAnotherClusterTakesABigtableClientsWrites`. `e2e.TestBugAnotherClusterTakesTheWritesOfABigtableClientThatNamesNone` is an expected failure.

## Cost

The status has one more field. An instance name of that form no longer works with any other cluster. Speed: not measured.

## Second review

The test was run again. By reading, every call that the gateway serves has its names checked before its handler acts, `MutateRows` too. No way was found to tell two clusters apart for a client that names neither.

Later, all 50 calls of the data and table services were sent to another cluster's gateway with the first's instance name. The 23 that it serves were refused as another cluster's, and 27 are not implemented.

Another attempt to refute the argument, by reasoning only: a gateway could remember which hosts have called it, but a new client of the second cluster and a stray one of the first are both unknown to it. It stands.

## Review of 2 January 2027

By argument only, and it stands. Assume plain connections, and that a program written for Bigtable runs with the instance name that it has. Two clusters are started in the same way, each with a table of one name.
In one history the second cluster's own client calls it, and in the other the first's client does. The bytes are the same. A cluster could bind itself to the first name that it is called by,
but both clients may give the same name, as they do in the marked test.

## One more attempt

By argument only, and it stands. The argument leaves out two places where something could be remembered.

- **The client.** A Bigtable library returns a server's cookie only in retries of the same call, and a plain connection has no session to resume. A new call to the second cluster carries nothing from the first.
- **The gateway's machine** could record which cluster last listened at the address, and refuse until a person confirmed the change. Both histories have that record and that confirmation, since the second cluster's
  own clients must be served. It would only delay the loss, and a new machine that takes over the address has no record.
