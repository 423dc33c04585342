# Witnesses repair their notes, and are believed on the folder that was named

## Problem

Damaged notes (B670) or a replaced disk (B671) cost nothing at the time, and made the next crash an outage.

## Options

For damaged notes:

1. Roll only the logs that name the witness, and then remove the file. A roll that names it may still be on its way to etcd, and the masters are named by no log.
2. Keep a marker with the run that found the damage, and let seals compare runs. That is exact, but adds a stored format, leaves the file, and does not serve the masters, which have no runs.
3. Keep the rule by which the file is removed (every log has closed its open segment and the next), and make the logs roll.

For a witness on an unconfirmed folder: never name it, as before; name it like any other; or name it only if the confirmed ones are too few.

## Choice

The third of each. A witness sets `NotesDamaged` in its record. It is not named meanwhile, `tern check` fails, and every writer rolls at pauses that double from 1 s to 30 s. The pauses grow because a dead server's log can keep the report up until it is sealed. A full cluster does not roll for it. The open file is read back every 5 s and rewritten from memory.

`Segment.WitnessFolders` has each witness's disk and run. A seal believes a witness on that disk if it has been intact since that run, confirmed or not. A writer sends notes to no other disk. A record without the field is judged as before. No folder is confirmed by any of this, and an unconfirmed one still does not count among those that remember a roll, so the masters' votes are unchanged. They still wait if half of the failure domains have unconfirmed folders and the masters restart.

If the node goes back from the named, unconfirmed folder to its own disk, the notes are out of sight and nobody has given them up. A seal that needs them then waits. That is why confirmed witnesses are preferred.

## Wrong guesses

- That a seal refused witnesses that had been named on an unconfirmed folder. None was ever named: the outage came from segments that went without.
- That a file which is given up could wait for the next cleaning. The check then passed beside it, and a restart would have found it again.
