# B303: Of two masters that joined together, one exited

## How it showed

An independent test of the operator's tools started two masters with `--join` at once. One ended with etcd's "member count is unequal".

## Cause

It started etcd with the list of members from its own addition, which the other's had outdated.

## Fix

It then begins again, with a new list.

## Test

`embedded.TestBugOfTwoMembersThatJoinTogetherOneFails`.

## Cost

None.
