# B750: after a burst, a hot row never came back

## How it showed

Eight native clients made 700 increments and conditional writes a second on two rows, at their own pace, with deadlines of 20 ms to 10 s. For 5 s they offered 5,000. For the 20 s that followed, until the load ended, at most 4 a second were acknowledged. The server's room for updates was full, and that is shared by all rows. 5206ee07 did the same.

## Cause

An update of a row that other clients write is refused once, and keeps a place. Later updates wait up to 400 ms for that place, and each holds one of the server's 256 rooms for updates meanwhile. Once they filled the room, the place's owner waited up to 800 ms outside it. So all who waited did so in vain, and were sent again. 640 calls a second keep that up for ever.

The gateway had met this, and has at most 16 updates of a row under way. Native clients have no such limit.

## Fix

While 64 updates are waiting for places, one that has no place does not wait. It is given a place at once if there are fewer than 128, and is refused otherwise.

The gateway's limit in every client was not chosen. Sixteen clients would fill the room all the same, and one client's increments could no longer share a sync by the hundred.

The first form of the fix did not let updates with places wait either. It came back as soon, but by reading it takes a distant writer's place away whenever all 128 are given.

With the fix, the row carried its load again between 12 and 15 s after the burst, on crowded cores. The burst's own calls live for 10 s. During the burst only 50 to 300 a second are acknowledged: that is left to [1181](../1181-one-design-of-the-write-path.md).

## Test

`sim.TestAHotRowComesBackAfterABurst`. Without the fix, 440 to 621 of its 2,700 increments were acknowledged, and with it all.

## Cost

Two atomic additions for each update.
