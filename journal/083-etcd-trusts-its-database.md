# etcd trusts its database

## Problem
A master of three that returns to a quorum ignores its disk (041). A lone master cannot, nor can one that starts with
the others after a power cut. etcd checksums its log but not its database, so a flipped bit there would be served: a
wrong catalog root, or a wrong end of a log. And it takes a log that was cut short for one that a crash tore.

## Options
- etcd's own corruption check compares members, so it does nothing for a lone one.
- A checksum of the folder, written at a clean stop. It misses every crash.
- A checksum in each value, and a reading of the whole folder before etcd opens it.

## Choice
The last. The client adds a CRC of key and value, and checks it on every read, so rot under a running member is an error
and not an answer. Before a member starts from its own data we check every value, that no revision is missing, that the
database is as long as it says, and that the log reaches as far as the database has applied. A lone master then refuses,
and says what it found. One of three waits for the others.

Leases and etcd's list of members have no checksum of ours. Damage there is not looked for.

## Wrong guesses
None that a test has shown.
