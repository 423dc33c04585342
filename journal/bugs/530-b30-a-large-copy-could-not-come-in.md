# B30: a copy of over two million tablets could not be copied in

## How it showed

A copy of 2,100,000 tablets passed `verify`, and `copy-in` failed with "malformed create-table request".

## Cause

`copy-in` created its draft with all the cuts in one request, which holds at most 2,097,152.

## Fix

It creates the draft with every nth cut, within that number and 128 MiB. Cells are written by key, so the tablets need not match the parts. `copy-out` refuses to begin a copy whose manifest would be too large to read.

## Test

`TestBugLargeCopyCannotComeIn`, which stops waiting once the draft is being created, and `TestADraftIsCreatedWithAsManyCutsAsARequestHolds`. No copy of that size has been brought in to the end.

## Cost

Such a table begins with larger tablets, which split as they fill.

## Second review
The limit that B88 set on a new table's families times its tablets brought this back: a copy of 50,001 tablets with 100 families passed `verify`, and could not come in.
The draft now has few enough cuts for that limit too. `TestBugCopyWithLargeFamiliesCannotComeIn` fails without the fix. It too stops waiting once the draft is being created.

`TestBugLargeCopyCannotComeIn` was seen to fail with the limit on cuts taken out.

Left open under B88, and shown by `TestBugACopyThatHasSplitIsRefusedItsLargeRules`: the draft gets its rules last. If they take the families over 16 KiB, and the draft has by then split so far that its tablets would hold over 256 MiB of them, B88's limit refuses that change, and `copy-in` fails with all the rows in the table, but without its rules.

`TestBugCopyWithLargeFamiliesCannotComeIn` once failed by chance: the master reported the test's own deadline just before the test's context had ended. Both tests now cancel after the same time instead.
