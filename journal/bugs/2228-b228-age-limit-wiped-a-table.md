# B228: A slip in a rule wiped an unprotected table

## How it showed

An independent test of files and commands found it. `age=6m`, meant as six months, deleted every reading. A limit of a year deleted sums that were seconds old, since `tern add` stamps them 0. The warning came after the change.

## Cause

`alter` knew what a rule expires, but stopped only on a protected table.

## Fix

`alter` says what expires before it sends the change. On any table it needs `--force` if the rule would delete most of what a family holds: every cell, a cell of over twice the new age, or over half of a column's versions.

| other way | why not |
| --- | --- |
| Every stricter rule needs `--force` | Scripts that give a new table its rules would break, and people would learn to add the flag always. |
| Refuse the unit `m` | `6h` for `6d`, and the sums, remain. |
| Count the cells that expire | It reads the whole table. A search for one old cell passes over newer files. |

## Test

`e2e.TestBugASlipInARuleWipesNoTable`. One line of `e2e.TestCommandsSpareAProtectedTablesDataUnlessForced` wiped sums unforced, and now has `--force`.

## Cost

An unforced, stricter rule takes up to three short scans for each limit, and is refused if they fail. Versions are judged by the first 100,000 cells.
