# B16: One pattern crashed every table server in turn

## How it showed
A valid pattern of 433 bytes ended a server with a division by zero. The client asked again wherever the tablet was recovered. At a gateway, any token would do.

## Cause
The parser's limit on nested repeats does not look inside `x{0}`. Our estimate of the size did, and wrapped around to zero. Nothing caught the panic.

## Fix
The estimate stops counting above the limit. A panic in compiling or running a filter is logged, and is the error of that call alone. The error is final, so no client takes the filter to another server.

Two more kinds of small pattern could exhaust a server's memory, and now count towards the size. A match keeps room for every capturing group at every instruction: 10 KB of
pattern took 792 MiB. And a short pattern gets a copy of a class at each instruction: forty times `\pL{990}` took 314 MiB.

## Test
`TestBugPatternSizeOverflow`, `TestBugPatternCrashesGateway`, `TestBugPatternCrashesEveryServer`, `TestAPanicFailsOnlyItsCall` and `TestPatternsThatAreTakenNeedLittleMemory`.

## Cost
A pattern with about 500 capturing groups or more may now be too large. Written with `(?:...)` it is taken as before.

## Second review
The estimate was read for other ways to overflow, and none was found. The fuzzers of B15 met no panic.
