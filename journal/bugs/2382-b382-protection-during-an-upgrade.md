# B382: a protection was confirmed that nodes of 0.1.0 would ignore

## How it showed

The fix of [B210](2210-b210-drop-under-way-emptied-a-protected-table.md) left it. On real processes, `--protected` succeeded while the leader or a server ran 0.1.0, where a drop that is under way goes on.

## Cause

Those nodes do not know the field that says by which definition a drop was judged.

## Fix

The leader turns protection on only at cluster version 6, and the caller waits for that. The command first asks by a new call, so a leader of 0.1.0 cannot confirm it either. A new table may still be made protected, since no drop can be under way in it.

To refuse unforced drops and deletes during an upgrade would have stopped far more scripts.

## Test

`accidents.TestBugNoProtectionIsConfirmedThatAnEarlierNodeWouldIgnore`.

## Cost

A new call. No table gains protection during an upgrade from 0.1.0.
