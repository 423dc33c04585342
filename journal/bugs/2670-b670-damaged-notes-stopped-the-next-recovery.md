# B670: damaged notes stopped the next recovery

## How it showed

Storage nodes restarted with damaged notes, and `tern check` passed. A later power cut that cost one disk waited for a person.

## Cause

A witness gives up such notes once every log has rolled twice. Nothing made an idle log roll, or told anybody. The masters' notes had the same fault, and damage to a file in use was found only at the next start.

## Fix

See [1151](../1151-witnesses-repair-their-notes.md).

## Test

`sim.TestBugAnEarlierFaultOfAWitnessStopsTheNextRecovery`, `sim.TestBugAMastersDamagedNotesStay` and `witness.TestBugNotesThatAreDamagedWhileHeldAreNotRewritten`.

## Cost

Every log rolls a few times after such damage.
