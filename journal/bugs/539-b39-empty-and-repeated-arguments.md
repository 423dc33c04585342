# B39: empty and repeated arguments deleted other rows

## How it showed

`drop-rows --start c --end ""` dropped to the end of the table, as an unset variable in a script would. `--prefix a --prefix b` dropped only `b`. `get --column r:a --column 'r:\x61'` showed a version twice.
`copy-out b ""` and `copy-out b s3:/bucket/x` wrote to the current folder, and `table create t r --protected false` made a protected table with a family `false`.

## Cause

An empty flag was taken for an absent one, and a flag's second value replaced its first. Columns were compared before their escapes were read.

## Fix

Each of those is refused, and `get` compares the columns' bytes. So are an empty `--cluster` or `--masters`, which meant the default cluster, and two rules for one family in `alter`. `backup create` and `keep` print when the backup expires.

## Test

`TestBugEmptyAndRepeatedArgumentsDeleteOtherRows`.

## Cost

A script that passes `--end ""` on purpose must leave the flag out.

## Second review

Eighteen empty, repeated or contradictory arguments were given to `drop-rows`, `delete`, `alter`, `drop` and `backup create`. All were refused but `--protected --protected=false`, where the last one counts.

It held against empty arguments of `delete`, `alter` and `backup keep`, a repeated `--tier-after`, `--add` and `--column`, and bounds in the wrong order. Of two values for a yes-or-no flag, the last still counts.
