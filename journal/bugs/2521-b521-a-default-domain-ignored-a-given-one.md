# B521: a default domain ignored a given one

## How it showed

A reading of B279's fix noted it, and a unit test showed it. Two storage nodes run on one host, and only one has `--domain`. They counted as two failure domains, so both copies of an acknowledged write could be on one machine.

## Cause

A node without the flag compared itself only with others that had none, and a node with it compared itself with nobody.

## Fix

A new node without the flag joins the domain that its neighbours were given, if that is just one. A flag that differs from a neighbour's domain is a person's word, and stays allowed.

The first fix also refused such a flag, and a known node without one beside it. That broke a set-up which the manual allows, as `e2e.TestNodesWithAnOutsideEtcd` showed, and would have stopped nodes in an upgrade. Those refusals and their cases in the test are gone.

## Test

`store.TestBugANodeWithoutADomainIgnoresOneThatHasOne`.

## Cost

None. A pair that 0.1.0 has recorded keeps its two domains, and hosts are still told apart by their advertised names alone.
