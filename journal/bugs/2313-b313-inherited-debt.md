# B313: a new token had the debt of an old one of its name

## How it showed

An independent test of limits and rights found it. A token was revoked in debt. A new one of its name, with a million rows a second, was refused.

## Cause

Accounts went by name.

## Fix

They go by the start of the token's hash. Its time of creation would not do, since that has whole seconds.

## Test

`TestATokenPaysForWhatItDidItself` and `TestACallThatRunsOutOfTimeNamesItsTokensLimit`.

## Cost

During an upgrade, old and new servers each share out the whole of a limit.
