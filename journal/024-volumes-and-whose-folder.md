# Choosing volumes, and knowing whose folder it is

## Problem
Nodes register one at a time, and the first three must serve at once. Volumes made that way favour the early nodes, which
every later one takes as partners. And addresses get reused, so a request may reach a node that it was not meant for.

## Options
- Pick a volume at random, and keep the volumes balanced by moving them. That moves data.
- Let membership be uneven, and balance when picking.

## Choice
The keeper adds volumes until every running node is in eight, or in all that it can be. A writer picks, among the
healthiest volumes, the one whose nodes it has used least recently.

Each folder has a random identity, which every request names. A node of another cluster, another name or a wiped folder
refuses it. The identity is kept in a file's *name*, so that damage to file contents cannot stop a node from starting.

## Wrong guesses
None that a test or a measurement has shown. How evenly this spreads load has not been measured.
