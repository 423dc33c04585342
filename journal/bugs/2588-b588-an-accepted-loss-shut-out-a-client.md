# B588: An accepted loss shut out a running client

## How it showed

`e2e.TestGivingUpALogThatIsInDoubt` failed by chance in CI. After `tern accept-loss`, its client was refused for good: "server-1 has begun a later timeline than the caller's".
A bridge or a gateway that had used that server would have stayed out too, until it was restarted.

## Cause

It looked like a client that never hears of the new timeline. It had heard, and had gone back, since the nodes told it that its writes were missing.

The fix of [B252](2252-b252-client-followed-an-older-image.md) takes a log for one that an image lacks if it is not open, has no recorded end, and its server joined after the masters last published the time.
A log that was sealed at a loss had no recorded end. The masters publish twice a second, so the test failed when its master died within half a second of the server's start.
The window is as long as no master leads. The same held for a log in doubt that is closed because no tablet needs it, with no order from a person.

## Fix

Every seal of a data log records an end. At a loss that is the highest position, which every mark is within. Such a log already counted as whole if its server was older.
An image that has never heard of a server still has no end for it, and is refused.

## Test

`sim.TestBugAClientIsShutOutByTheAcceptedLossOfANewServersLog` keeps the time from being published, and failed with the same message before.

## Cost

One key in etcd for each log that is given up.
