# B444: two removals of masters at once ended the quorum

## How it showed

An independent test of the operator's tools froze one of four masters while two `tern remove-master` of others overlapped. Both succeeded, and nothing was served.

## Cause

Each call waited a second for the silent master, and then acted on answers that the other had outdated.

## Fix

The last count and the removal take turns. The count now also comes after the question to the storage nodes, which could age it by 2 s.

## Test

`accidents.TestBugTwoRemovalsAtOnceEndTheQuorum`.

## Cost

None.
