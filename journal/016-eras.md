# Eras: changing rules and dropping data with no compaction

## Problem
Expired cells stay in files until a merge happens to meet them. If a rule is loosened, or a family is dropped and made
again, a read under the new schema would show them. Dropping a range of rows has the same shape. All must take effect at
once on a table that is too big to rewrite.

## Options
Weighed on paper.
- **Compact first.** Altering a table would take as long as rewriting it.
- **A family number in each cell.** It solves dropping, but not a change of rule, and blocks would have to be translated
  between the client's names and ours.
- **Range tombstones.** Every read and merge would have to look for them, for the sake of a rare call.
- **Remember the old rules** for the slices that were written under them.

## Choice
The last. The tablet is stopped and flushed, and the old rules are kept in its catalog row with the horizon at which they
ended. Older slices are read through a merge of their own, under those rules, whose output is the oldest layer of the
present merge. A compaction stays within one era or starts from the oldest slice; then it retires the eras that it
completes. Adding a family makes no era. Dropping rows cuts the slices' key ranges, as a split does.

The price: every change of rule rewrites the table once in the background, and two tablets cannot be joined until then.

## Wrong guesses
- That a compaction is safe whenever its inputs are still there. One that starts while a change of rule is being committed
  applies the old rule at a later horizon than the era's end, and drops cells that the new rule keeps.
  `WithCompacted` now refuses it.
