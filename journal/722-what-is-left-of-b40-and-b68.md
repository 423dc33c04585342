# 722: What is left of B40 and B68 are limits

## Problem

With no old nodes ([720](720-no-node-of-an-earlier-version.md)), B21 and B114 are gone, and B141 ended with a linearizable read before a member says "removed". Two bugs kept a remnant.

**B40.** An HTTP/2 proxy holds a Bigtable change, and answers the gateway's pings itself. The client retries, and goes on to write the row again. The proxy then lets the first copy go.

**B68.** A master that returns has no vote for about a second: if its folder is of an earlier version, damaged or old, or if it is one of five that missed a change of members while another is off.

## Options

For B40, take two executions. In one a proxy holds a request that its caller has given up. In the other a second caller sends the same request at the moment
at which the proxy lets it go. The gateway gets the same bytes, the same deadline and the same answers to its pings, since the API has no request ID and no time of sending. It must apply the second.

| option | why not |
| --- | --- |
| Refuse a request that equals a recent one | Writing a value back, or dropping a prefix twice, is an ordinary use. |
| Refuse callers that look like proxies | A proxy need not show itself. |
| Call it linearizable, as an unanswered call may land at any time | Stock clients retry inside one call. The user sees put 1 succeed, put 2 succeed, and then reads 1. |

For B68, a member whose folder is damaged or old may have forgotten an entry that only it and one other have. If it voted, it could elect a leader without that entry. It cannot know that from its disk.
The one of five counts majorities of an outdated list until it has caught up, and with the member that is off that could be a majority which lacks the latest write.

## Choice

Both are in "Where they end". B40's advice is a TCP balancer. `TestBugADropHeldUpBeforeAGatewayTakesWhatWasMadeAfterItsRepeat`, an expected failure, is replaced by
`TestAChangeThatAProxyHoldsIsAppliedWhenItArrives`, which asserts that outcome for a drop and for a put.

B68's first case is fixed. A folder's `place` file only decided whether old members, which refuse no earlier run, counted towards a majority. Now every member refuses, so the file is gone, and
`TestBugAFolderOfAnEarlierVersionGivesUpItsVote` passes. `TestBugAnExactCloneOfAHungMemberSharesItsVote` became the same test as `TestBugACopyOfAHungMemberSharesItsVote`, and is deleted.
In `runs_test.go`, a run without a number after a numbered one is now told that it was replaced, and the case of a member that went back to an earlier version is gone.

## Wrong guesses

That B40's remnant was harmless because linearizable.

That the `place` file could simply go. Writing it also made the member's folder again after a rejoin had put it aside, and without that the notes of the others' runs were not
stored. `TestBugAMemberThatRejoinsForgetsTheOthersRuns` caught it.
