# B205: the cluster deleted a pin that a left copy needed

## How it showed

An independent test of backups took a point during a fetch, and moved the copy. The next collection deleted the pin in the old folder, which then restored nothing.

## Cause

The search for a pin's users looked only in the present folder.

## Fix

A pin in a folder that has been left stays: nothing is collected there, so it costs nothing. Copies that have lost such a pin restore again (B204).

## Test

`sim.TestBugACopyThatWasLeftKeepsItsPins`.

## Cost

None.
