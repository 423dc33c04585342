# B87: Reads with a condition, and reads of large cells, held memory that no budget counted

## How it showed
128 reads with a condition, of one row of 64 MiB, took a server to 2,563 MiB where 1,728 are promised. 200 reads of cells of 30 MiB took it to 3,458.

## Cause
A read was counted as one of 256, on the assumption that it holds a MiB or two. It holds several copies of its largest cell, and with a condition the whole row. So does a gateway.

## Fix
Each client's call has an account (`base/charge`). Whatever is about to fetch, decode or copy something large first charges it: the cursors of files and memtables, the merge, the filter,
an append, and in a gateway the frame, the block and the row. Beyond 512 KiB an account takes room from a budget: 256 MiB on the native port, and 128 MiB at the gateway.

A call learns its need bit by bit, so calls could fill the budget between them and none finish. `Budget.Grow` therefore lets one at a time go on top of it, without a limit.
That is also how the largest row is read. The others wait for 0.8 s, and are refused as busy. A gateway's scan gives its room back after each answer of a server.

The gateway also counts the fields of small requests that the generated code decodes (`TestBugSmallRequestsWithManyFieldsNeedNoRoom`). It had counted none under 256 KiB.

## Test
`TestBugReadsWithAConditionTakeMemoryWithoutBound`, `TestBugReadsOfLargeCellsAreNotBounded` and `TestBugGatewayReadsOfLargeCellsAreNotBounded` are slow.
The seeds of `FuzzCallsAreChargedForWhatTheyHold` always run: it compares the live heap with the room that a call was given.
`TestTheLargestRowIsReadWithACondition` and `TestCallersThatGrowDoNotKeepEachOtherFromFinishing` test the opposite.

## Cost
A stored cell of over 256 KiB is charged eight times its size. So a server reads about 32 cells of 1 MiB at once, and cells of over 16 MiB one at a time. Others wait, and a Bigtable
client may see `ABORTED`. The cost in speed was not measured: a call makes three more small allocations.

## Second review
Attacked with 64 readers of cells of 1 to 7 MiB, on three cores. Callers that had filled the budget between them waited for each other until they were refused, while only newcomers got the turn on top.
Now they queue for that turn too (`TestCallersThatWaitToGrowTakeTheirTurnsOnTop`). In one run of 4 s before and one after, the slowest native read took 4.5 s and 1.3 s, and the gateway refused 16 reads of 201 and none of 343.
Twelve scans of such cells through one gateway still met `ABORTED` four times, after which stock clients resume.

The two tests of the native port fail at b563722, with 3,347 and 3,458 MiB. With `GOMAXPROCS=32` on three cores, the tests of large cells now peak at 1,028 MiB, and 1,230 at the gateway.

## Slow filters

**How it showed.** A read whose filter needs hours kept the turn on top for as long as its caller waited, and nobody else could read a cell of 32 MiB.

**Fix.** A read's filter may work for 20 s, and 1 s more for each 4 MiB that it is given. An answer ends at the first row after a second, so that is a limit for one row. Waits for storage and for the caller do not count.
The work is sampled four times a second, so a process that is paused fails no read. The error is final, or the client would send the filter again.
The limit holds even if nobody waits at the server, since a gateway holds room for the same read.

**Test.** `TestBugASlowFilterKeepsOthersFromLargeRows` has lost its mark. `TestBugAReadsFilterWorksWithoutEnd` is quick, and `TestSlowStorageAndSlowCallersAreNotTheFiltersFault` tests the opposite.

**Cost.** A filter that needs longer cannot be used, and on an overloaded server that can be a simple pattern on a row of over 100 MiB. A read with a filter has one more timer and context: not measured.

**Still open.** The turn goes to whoever has waited longest when it ends, and a call waits only 0.8 s. So a caller with many slow reads nearly always gets it again: `TestBugManySlowFiltersKeepOthersFromLargeRows` is an expected failure.
A cure needs turns by token, and a much shorter time for a filter while another token waits. That was not tried: without the first, the second would let honest filters on a busy server end each other for ever.

**Second review.** The test fails without the limit. But honest reads could fail for good, since time that a filter spent waiting for a core counted as its work, and a server runs 256 reads at once.
Of 256 filters on one core, which each needed 0.2 s for a cell of 2 MiB, one was ended. Now a filter's time is divided by the number of filters at work for each core, and none was.
`TestBugFiltersThatShareTheCoresFailForGood` failed before. A slow filter so keeps its turn for longer on a crowded server. Other work that takes the cores still counts against a filter.
