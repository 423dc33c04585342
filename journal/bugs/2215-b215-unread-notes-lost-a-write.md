# B215: a witness that could not read its notes reported none

## How it showed

An independent test of deletions cut the power after a write that had two copies and a witness. One copy was undone, the other stayed away, and the witness got EIO on its notes. The log was sealed without the write.

## Cause

What could not be heard was taken for nothing, in five places.

- A storage node only warned if it could not read its notes, and so did a master.
- A damaged note was passed over like a torn one.
- An unreadable high-water mark counted as zero.
- A seal passed over a silent witness that had its lease, trusting it to have told etcd. Nothing bounded the time for that, and one failing note held up all others.

## Fix

A storage node answers a fence with the reason why its notes are unread, and a master with an error. The seal waits, and names the file. An unread mark counts as the highest there is.
Both are tried again, so a passing fault needs no restart. A file that stays unreadable is removed once no segment that it could concern is open. Otherwise it would hold up a recovery months later.

The exception for a witness with a lease is deleted.

To fail a storage node's fence would have been simpler, but the same call fences the logs that it holds, which need no notes.

## Test

`sim.TestBugAWitnessThatCannotTellItsNotesCountsAsHeard`, `sim.TestBugMastersThatCannotReadTheirNotesCountAsHeard`, `sim.TestBugAMarkThatCannotBeReadCountsAsZero`,
`witness.TestADamagedNoteIsADoubtWhileItsSegmentMayBeOpen`, `witness.TestANoteThatCannotBeHandedInHoldsUpNoOther`.

## Cost

A recovery that lacks one holder, and finds another restarted, now also waits for a witness that runs but cannot be reached. A seal by a master of 0.1.0 ignores the new field.
