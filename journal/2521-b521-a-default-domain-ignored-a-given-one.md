# B521: a default domain ignored a given one

## How it showed

A reading of B279's fix noted it, and a unit test showed it. Two storage nodes run on one host, and only one has `--domain`. They counted as two failure domains, so both copies of an acknowledged write could be on one machine.

## Cause

A node without the flag compared itself only with others that had none, and a node with it compared itself with nobody.

## Fix

A new node without the flag joins the domain that its neighbour was given. A new node with it is refused beside one of another default domain. A known node without it is refused beside one that was given another, which also covers two that start together.

Two cases are a person's word, and stay allowed: a host that has been given several domains, and a node that has been given its former default (`DomainPinned`), as the refusal advises.

## Test

`store.TestBugANodeWithoutADomainIgnoresOneThatHasOne`.

## Cost

The node's record has one more field. In a cluster that has such a pair, the node without the flag needs it at its next start. Hosts are still told apart by their advertised names alone.
