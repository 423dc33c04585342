# B1314: a minute without writes had all servers flush everything at once

## How it showed

In a run on 600 servers, the fleet reconnected, and its look-ups kept it from writing for over a minute. Just then all 1.2 million tablets were flushed, and their rows written to the catalog that the writers were waiting for.
Slow requests rose from about 100 in ten seconds to over 2,000, and 57 servers could not trim their logs. That the flushes were those of idle tablets is read from their time, and was not traced.

## Cause

A tablet is flushed once it has had no write for a minute. When the writers are away, that minute ends at once for all, and each flush followed the last with no pause. So an outage brought its own surge, at the time when it might end.

## Fix

A flush that has only idle tablets is followed by a rest of four times its length, and at most a minute, before the next such. Slow storage or a slow catalog so lengthens the rests. Flushes for memory, for the log's length or for its expiry do not wait.

## Test

`clustertest.TestBugTabletsThatGoIdleTogetherAreFlushedWithRests`, on the fake clock: 3.2 s from the first flush to the last, where it was 0.5. The run on 600 servers was not repeated for this entry.

## Cost

The last idle tablet of a server is flushed up to five times later, counted from the first. Each server's first flush still comes at the same moment.
