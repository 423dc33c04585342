# B1152: A server that had just left was neither listed nor unlisted

## How it showed

The first use of `.ci/run repeat` on the tests that are new since 043d5399. On crowded cores, `TestBugAnImportFollowsThePutOfAServerThatItCannotAsk` failed once in 5 runs, and then once in 64.
An import's cell was older than a put that had ended before the import began. The put's server had a clock 1.5 s ahead, and had just stopped. The code was an hour old, and in no release.

## Cause

The product. The catalog's server tells an importer the other servers, and whether one has just left ([B1065](3065-b1065-an-import-went-by-one-servers-time.md)). The list came from the roster, and the flag from a goroutine that watches the roster.
Until that goroutine had its turn, a server that had left was in neither. With a pause of 100 ms planted in it, the test failed 16 times of 16.

## Fix

The goroutine publishes its verdict together with the roster that it has judged. The answer compares that with the roster that it gives, and counts any server that is missing as just gone.

## Test

`TestBugAServerThatHasJustLeftIsNeitherListedNorUnlisted`, in `internal/tabletserver`. The test that showed the bug is unchanged. With the planted pause it now failed 0 times of 16, and without it, on crowded cores, 0 of 300.

## Cost

One pass over the roster each time that an importer asks for the time.
