# B102: A client asked servers' dead addresses first

## How it showed

A client outlived thirty rolling restarts of ten servers, each of which came back at a new address. Most of its questions then took 1.5 s, though every running node answered at once.

## Cause

It asked four of all the servers that it had ever heard of, at random, before the addresses that it was given.

## Fix

A server that leaves a question to a later one is asked last, until an answer names it again. And the first or the second to be asked is one that had part of the catalog in the latest directory.
No address is forgotten: after a long outage it may be the only one that still leads to the cluster.

## Test

`locate.TestBugDeadAddressesAreNeverForgotten`.

## Cost

Each dead address can still cost one question 0.1 s. A client whose directory is itself out of date can lose 1.5 s once. The catalog's servers get more of the questions that a first server leaves unanswered.

## Second review

The test fails on the code before the fix. The rest was by reading only: a server that is wrongly taken for silent is only asked later, and the given addresses are still asked if four servers fail.

**A further reviewer broke it.** With four or more servers that had not been found silent, a silent one was never asked, and only a question that is answered marks any server.
So if those and the given addresses all went away, a client never found a server that had been slow once, though it still ran. Before the fix it would have.

The fourth place now goes to a silent server, if there is one (`locate.TestBugAServerThatWasSilentOnceIsNeverAskedAgain`, which failed before). That costs a question only after three servers have failed to answer it.
Another reviewer read this change, saw its test fail without it, and found nothing.
