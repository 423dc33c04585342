# B1097: a server that heard late stamped by the time before an outage

## How it showed

In the promise check with seed 140002, on 70 servers and full cores, all machines lost power. Thirteen writes then got timestamps that were 11.3 s old, which was the outage's length, 0.5 to 0.7 s after the master had moved the time.
No column went back, and nothing expired early.

## Cause

By reading. After an outage, timestamps wait until a run count that the record names. A server ended that wait by its own count, at the very moment at which the master may move the time. Until the next record reached it, it used the old offset.

## Fix

A server waits for the record that ends the wait, however long that takes. Its own count ends nothing, so the pause finder no longer has to allow for a wait that runs out by itself.

The first fix waited for only 5 s more, so that writes would go on without a leader. That kept the wrong answer for a server that heard later, and a fault may cost time but never a right answer.

A server that has only a record from before the outage has no tablet yet, and the call that gives it one carries the leader's record.

## Test

`clock.TestBugAServerThatHearsLateStampsByTheTimeBeforeAnOutage`, with a record that is a second late and an hour late.

`sim.TestAnOutageExpiresNoCellThatWasStampedAfterIt` demanded a put while no leader could tell the servers of the outage, and that put was a day old. It now demands that the put waits and leaves no cell. Further cases keep its old subject: the leader ends the wait before NTP sets the clocks, a cell is stamped a day old, and it must outlive the move. A second reader found that the first rewrite had lost those. The run on 70 servers was not repeated.

## Cost

If every machine has rebooted, and the masters are lost again within the wait of 10 to 60 s, writes that take the server's time wait until a master leads. Reads, and writes with their own timestamps, go on.
