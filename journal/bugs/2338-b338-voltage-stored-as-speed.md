# B338: The field `V` was stored in the column `v`

## How it showed

An independent test of the fixes to imports found it. A voltage became the newest speed. By the same code, a bridge could change columns when it was restarted.

## Cause

The fix of B247 renamed fields by a sample of the table.

## Fix

The sample renames nothing. An import refuses a name that the table has only in the other case, and `--keep-case` or the new `--lower-case` settles it. A bridge takes no sample, since a wrong one would set a running feed aside.

## Test

`transfer.TestBugAFieldGoesToOneColumnFromEveryFormat`, which asserted the guess, now asserts the refusal and both cures.

## Cost

A bridge without `--lower-case` makes `Speed` beside `speed`, as in 0.1.0.
