# B242: One device's rows lay among another's

## How it showed

An independent test of files found it. By `{device}#{time}`, the rows of `bus#7` came under the prefix `bus#`.

## Cause

A field was checked for its separator only where two records could get one key, and so not before a time.

## Fix

Every plain field is checked against the punctuation that follows it, also where the two overlap, as `north_` and `__` do. `{device:text}` keeps the old rule, for tables that already have such keys.

## Test

`mapping.TestBugNoNameRunsIntoAnothersPrefix`. A row of `mapping.TestRecordsBecomeRowsOrAreRefusedWithTheirCause` had `truck-7` before a `-`, and now says `:text`.

## Cost

An import or bridge whose names contain their separator needs `:text`.
