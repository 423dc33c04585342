# B359: a sync did not audit the tablets that arrived during it

## How it showed

An independent test of B207's fix cut a sorted file short in the bucket, froze its tablet's server and ran `sync` at once. That succeeded, and its point did not restore.

## Cause

A server listed its objects once for each audit. Files that came later, with a recovery or a move, or by slow look-ups after a restart, were believed by their names.

## Fix

A server notes for each object which audit has seen it, and how much of it. A part is only as audited as its least audited object, and its rows are chosen before the audit, so that no file slips in afterwards. Files that arrive in an audit's first round are read through too.

Checking a file's end in place of its name was rejected: it would miss the files of a source, and a second tablet's section of a shared file.

## Test

`sim.TestBugASyncAuditsTheTabletsThatArriveDuringIt`. Its flipped byte shows the bug. In so small a copy the sample found the cut file before the fix too.

## Cost

One more request for each object that a server uploads or takes over. A round waits up to 5 s for those.
