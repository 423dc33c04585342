# B373: slow polls hide a part of a pause

## How it showed

A test of the clock asserted that a pause of 1 s counts as 0.4 s. A cell can then expire early. It was listed as K1.

## Cause

A pause of 1 s, after which polls take 0.6 s, gives the same samples as one of 0.4 s, after which the answers do. The server reported the least, and the leader compared its count with the moment of asking, so both took the better case.
The same mistake let a pause of 0.39 s through under polls of 0.195 s, lost the first seconds of a pause that a prompt poll showed much later, and hid a pause of the leader behind slow answers.

## Fix

The leader takes the worst case (`clustertime/delay.go`). Since it last vouched, a server was behind by at most what it has gained, plus its distance from the leader's count when its word *arrives*. It is ahead by at most its distance from the count when it was asked.
If the margin does not cover that, the word vouches only together with a `pause` step. The leader waits 2 s for a prompter word, and a slow link's step reaches a minute ahead, so one slow poll costs no step.
A count that a server hands to the cluster is lowered by what it may be ahead within the margin, and the pace that a leader hands on is that of the machine's slowest server.

The server's own measure stays: leaders of cluster version 5 go by it during an upgrade, and it covers gains while timestamps wait. A larger margin would have made the case rare, and left it.

## Test

`clustertime.TestBugSlowPollsHidePartOfAPause` joins a real follower to the judge, for 108 pauses, delays and spells, and asks whether the cell lives its whole limit. With `TestSlowAnswersHideNoPauseOfTheLeader`, 49 cases were early without the fix.
It replaces the expected failure of that name in package `clock`, which asked the server alone for a measure that only the leader can bound. No real machine was paused.

## Cost

While a round trip to any server takes over 0.25 s, and for a minute after, timestamps expire late by up to two round trips. That adds a step a minute.
