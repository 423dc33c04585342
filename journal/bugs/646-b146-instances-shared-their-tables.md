# B146: All instances shared their tables

## How it showed

In a trial as a new user, deleting `staging/trips` deleted `prod/trips`. The manual said that every instance leads to the same tables, but a program that was written for Bigtable does not read it.

## Cause

The gateway parsed the instance out of a name, and threw it away.

## Fix

A table or a backup records the instance under which it was made: the project and the ID, since `acme-staging/main` and `acme-prod/main` are two instances in Bigtable.
The gateway puts the caller's instance in the context, and the client checks it wherever it turns a name into a table's ID. Every later step goes by that ID, and the owner never changes, so no race
can pass the check. The three calls that name their source at the master are checked there. A gateway that remembers another instance's table under a name asks again before it refuses, since that table may have been dropped.

| other way | why not |
| --- | --- |
| Two tables of one ID, as in Bigtable | A table made through the API goes by its ID on the command line, in tokens' rights and in the console. The second would need a made-up name, which the first free ID would make depend on the order of creation. So the second is refused. |
| Refuse it with `ALREADY_EXISTS` | Programs take that for success, and would then meet `NOT_FOUND`. It is `FAILED_PRECONDITION`. |
| A command that gives a table to another instance | Gateways remember tables for good, so "never" would become "within seconds". A backup and a restore do it, and copy no data. |
| A backup from the command line belongs to none | Any instance could then restore, and so read, the table. It belongs where its table does. |

## Test

`bigtable.TestATableAndItsBackupsAreReachedOnlyThroughTheirInstance` makes every call that the gateway serves, and fails if one is added that it does not make. Also `TestWhatBelongsToNoInstanceIsReachedThroughAny`,
`TestABackupIsCopiedAndRestoredIntoAnotherInstance` and `TestAnIDPassesFromOneInstanceToAnother`.

## Cost

A program that makes a table under one name and uses it under another must now give one name. A call carries one more value in its context. Speed: not measured.

Google's suites pass unchanged, but for the part `go`, which failed on a machine with a load of 165 to 320 on 24 cores. `TestIntegration_Admin` has 2 s in all, and so has one more test that failed once.
In four alternating runs of that part, 82e4e8d6 and this version each failed it three times. Alone, in five alternating runs, it always passed: in 1.25 to 1.65 s at 82e4e8d6, and 1.23 to 1.57 s here.
