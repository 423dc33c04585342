# B1230: the status was blind to a damaged read

## How it showed

A check of the salts of files ([1200](../1200-the-check-of-one-session-salts-and-cuts.md)) gave a file in the bucket another's bytes. A read called it damaged, and `tern status` just afterwards said that nothing needs a person.

## Cause

Storage nodes tell the master of damaged copies, and the collector finds objects that are missing. Nobody told it of a damaged object, until a person ran `tern check`.

## Fix

Servers report how many reads of the bucket have found damage. When that rises, the status asks for a `tern check`, and does so until one has ended. The check's own finding then stands.

The other half of this report, that the status did not name a slow disk which servers avoid, had been fixed before.

## Test

`e2e.TestBugStatusIsBlindToADamagedRead`.

## Cost

Like the last check's finding, the note goes with the leader's term. The next failed read brings it back.
