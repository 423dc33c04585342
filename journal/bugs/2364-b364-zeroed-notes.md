# B364: a witness whose notes read as zeros reports none

## How it showed

An independent test of [B215's fix](2215-b215-unread-notes-lost-a-write.md) zeroed the witness's synced notes. The write was lost.

## Cause

A note that ends in a zero is taken for one that a power cut tore before it was confirmed.

## Fix

A file of notes is filled with a byte that is not zero, synced, and only then given its name. Notes overwrite the filling, and each has the file's size.
So no power cut leaves zeros, or a short or empty file, and all three count as damage. A seal then waits, as for notes that cannot be read.

It was first thought that this takes a second sync for each note, as a high-water mark does. It takes none.
A disk that puts the filling back has undone its sync. That is a second such disk.

## Test

`witness.TestBugNotesThatReadAsZerosAreNoDoubt`, whose six cases all failed before, and `witness.TestAPowerCutDuringANoteIsNoDoubt`.

## Cost

A new file takes a write of 64 KiB, about once in 1,000 notes. 0.1.0 reads these files. One of its own with a torn note now counts as damaged, which can only make a seal wait.
