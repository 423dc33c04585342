# B752: a backlog of scans sustains itself

## How it showed

The load of [B620](2620-b620-a-short-burst-stopped-a-server-for-good.md): a server with two cores, 400,000 readings and 1,000 scans a second, deadlines of 10 s, and a burst of 5 s. On a crowded machine it once did not come back: 60 to 70 s later it answered 266,000 readings and 239 scans a second. The next run came back in 8 s.

It can be provoked. Four busy loops shared the server's cores for 27 s from the burst on. 47 s after they had ended, it answered 295,000 readings and 255 scans a second, and the other scans failed at their deadline. A build without the fixes of B750 and B751, starved for 15 s, still failed 583 scans a second 24 s later, while its writes were catching up.

## Cause

Not proven. Once scans wait for their whole deadline, about 10,000 are under way, each with a connection, and each that is refused is sent again. In a profile of that state both cores were full. 24% went to reads and 13% to writes, and a third to the serving of calls outside those handlers. The index of given-up writes did not appear.

## Fix

The [admission](../1300-one-admission-for-each-process.md) keeps 100 ms of scans and refuses the rest undecoded, and the client's window keeps them from taking a connection each.

With the same load, and four busy loops on the server's cores for 20 s from the burst on, it answered 988 of 1,000 scans a second meanwhile, and none failed. In the second second after the loops had ended, the scans' p99 was 5.5 ms. That is one run.

## Test

`sim.TestBugABacklogOfScansSustainsItself`. It starves a server through its gate, so it cannot be run on the program that had none.

## Cost

Two or three holds of one mutex for each request.
