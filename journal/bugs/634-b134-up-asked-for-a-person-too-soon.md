# B134: `tern up` asked for a person too soon

## How it showed

`e2e.TestUpAfterANightOffAsksForTheTimeOnlyIfSomethingExpires` failed once on a busy machine. `tern up` printed "NEEDS A PERSON", and `tern status` said just afterwards that nothing did.
The test does not keep the rest of that line. Over a hundred more runs did not fail, so which need it was is inferred.

## Cause

`tern up` printed the needs of a single status, taken as soon as every tablet was served. In 64 runs with storage nodes that started up to 0.45 s late,
the master said 13 times that one of them was down, although it had already passed its health check. Those all came shortly before the last tablet was served.
In the run that failed, the storage nodes also started just as the master did.

## Fix

`tern up` asks again for up to 2 s, and prints only what is needed then.

## Test

`cli.TestBugUpAsksForAPersonWhileTheClusterIsStillStarting` fails if only the first answer counts. The test of `e2e` is unchanged.

## Cost

A real need is printed 2 s later. The cluster serves meanwhile.

## Review

The fix still went by one early answer in three cases, all likelier on a busy machine. If the first status took 2 s, it was the last. If a later one failed, the one before it was printed. If the first failed, a real need was not printed at all.
`tern up` now asks again after an error, and counts the 2 s from the first answer to the start of the last request. It gives up after 10 s, where it did after 5.
`cli.TestBugUpGoesByAnAnswerThatWasSlowOrFailed` failed before.

With this change, `tern up` was run 41 times on three busy cores, with one or all of its storage nodes stopped for up to 3 s as they started. It never asked for a person. Which need the first failure printed is still not known.
