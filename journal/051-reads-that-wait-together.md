# Reads that wait together

## Problem

Two chaos runs (seeds 15 and 21) ended `undecided`: porcupine found no order for four rows in two minutes each, though one
had only 68 calls. In the row that we looked at, 24 reads had waited out one outage together, and most saw one of two states.
On each wrong turn, the search tried every subset of them.

## Options

- Count a timeout as a pass, or send fewer reads. Both make the test weaker.
- Tell the search that reads which saw the same go in the order in which they started. If one comes after another that started
  later, it can as well go just before it, so no good record is lost. A further rule cannot let a bad one in.

## Choice

The rule. The two saved records were checked again, not run again: whole, they took 1.7 and 2.0 s, and both are linearizable.
A test compares the verdicts with and without the rule on 3,000 random records. A timeout is still a violation.

## Wrong guesses

We expected writes of unknown outcome to be what blew up the search, and bounded those for each row from the start. Reads
change nothing, and so had seemed free.
