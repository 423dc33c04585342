# B472: slow uploads kept out all large HTTP bodies

## How it showed

An independent test of the gateways sent three bodies of 16 MB at 15 kB/s. A write of 1 MB got no answer for as long as they went on.

## Cause

Since B283's fix, an upload kept room for its whole length while it brought a byte in 5 s, and the wait had no limit.

## Fix

Bodies of up to 1 MiB use the room of chunked ones, and so do not queue for that of long uploads. While others wait, an upload makes way if at its pace it would take over 3 minutes. A wait ends after as long.

Spooling was ruled out: a table server need have no disk.

An independent test then found that four retrying uploads of 16 MB at 70 kB/s evict each other in turn. None was written in 400 s. Now the first to fall behind is spared while it brings anything, so they finish one after another.

## Test

`httpapi.TestBugSlowUploadsBlockAllOthers` and `TestBugSlowUploadsThatAreRetriedAllFinish`.

## Cost

A body of 16 MiB needs 93 kB/s while others need its room. One of over 1 MiB can still wait for 3 minutes.
