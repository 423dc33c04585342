# B227: `alter --protected --set` deleted history past the protection

## How it showed

An independent test of files and commands found it. One command protected a table and set `age=12h`. It needed no `--force`, and ten days of readings were gone.

## Cause

The command heeded its own `--protected` only when that lifted the protection.

## Fix

A rule is judged by the protection that the command leaves, in the guard of [B210](2210-b210-drop-under-way-emptied-a-protected-table.md).

## Test

`e2e.TestBugASlipInARuleWipesNoTable`.

## Cost

A script that protects a table and tightens a rule at once needs `--force`.
