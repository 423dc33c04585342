# Filters pass picks, not cells

## Problem
Bigtable defines a filter as a function from a row to a row. Our rows can have a million cells and are never held whole,
and most have one cell, so whatever is done per row is done per cell. Three filters resist streaming: an interleave must
merge its branches in order, a sink jumps past later filters, and a condition needs the end of a row to judge its start.

## Options
- Build each row and filter it, as Google's emulator does. Simple, but memory grows with the row.
- Push cells one by one through a pipeline. A condition inside an interleave then emits late, and the merge needs queues.
- Filter a list of 16-byte picks, each the index of a cell in the span with a row number, a column number, a label and a
  "stripped" bit. No filter changes where a cell sorts, so a merge is a sort by index.

Only the last was built. On 1,000 one-cell rows with 64-byte values, on a busy machine, with no allocation:

| filter | ns a cell, copying the output included |
| --- | --- |
| latest version | 23 |
| time range that keeps half | 30-36 |
| family and qualifier patterns | 53-59 |
| condition on a time range | 50-54 |

## Choice
Picks. The filters that count compare row and column numbers, so they carry on across spans with two integers of state. A
program with a condition holds back the last row of each span, and runs the same steps on it. One implementation serves both,
and the test runs every case under all 64 ways of cutting seven cells into spans.

Two things that the documented limits allow had to be bounded. A chain of 64 two-way interleaves is a few hundred bytes and
asks for 2^64 copies, so a list of picks stops at two million. `a{1000}` is seven bytes and a thousand instructions, so a tree's
patterns share a budget.

## Wrong guesses
We assumed that `rsc.io/binaryregexp`, like Go's own package, lacks `\C`, and wrote a tokenizer to replace it. It has `\C`, and
the tokenizer went. What it does need is each byte of the pattern spelt as a code point.
