# One merge for reading, repair and recovery

## Problem
Replaying a segment, verifying a copy, repairing one and sealing a log all walk records and must all tell damage from
an end. Four loops would be four chances to get that wrong.

## Options
- Let each node frame and checksum what it is sent. Copies then differ, and nothing is checked from end to end.
- Let the writer frame records, so that all copies are the same bytes at the same offsets.

## Choice
The second. `stored.Merge` takes each record from the first copy in which it is sound, and serves all four purposes.
Mending runs on the storage node, so a master that seals a log moves none of its bytes. It works in place, because it
only ever writes the bytes that belong at an offset. It writes again whatever this run has not synced itself, since a
failed sync leaves readable pages that no later sync saves.

Each header says how much of the log was durable when the record was appended. That takes two bytes, and turns "sound
records after a hole" from a hint into a proof of damage.

Sorted files have one checksum in a trailer. Their readers already check each block, so a second set of checksums on the
read path would buy nothing.

## Wrong guesses
A node first listed every file that was arriving as "being written", and audits skip those. So a damaged copy looked
sound while a repair of it ran, even a repair that was bound to fail. `TestRotDoesNotSpread` caught it under the race
detector. Now only a copy that comes from its writer is excused.
