# B234: HTTP said "not written" of a row that was

## How it showed

An independent test of the clients revoked a token, or restarted the server, between two redirects of one write. The answer was a plain 401 or 503, though a row was written.

## Cause

The guard before all pages, and the stand-in for an API that is starting, answered confirmations without knowing what the write had done.

## Fix

The guard refuses no confirmation. Its secret is the authority, and the servers judge the write's own token, so the answer has each line's outcome. A node with no API answers 502 `unknown`.
Turning the guard's refusals into 502 was the first idea. It would have broken clients that send their password only after a 401.

## Test

`TestTheGuardRefusesNoConfirmationOfAWrite`. `TestEveryCallAndPageIsClosedToThoseWithoutTheRight` required the 401. It now requires that a made-up secret gets every caller `unknown`.

## Cost

None.
