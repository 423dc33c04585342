# B1097: a server that heard late stamped by the time before an outage

## How it showed

In the promise check with seed 140002, on 70 servers and full cores, all machines lost power. Thirteen writes then got timestamps that were 11.3 s old, which was the outage's length, 0.5 to 0.7 s after the master had moved the time.
No column went back, and nothing expired early.

## Cause

By reading. After an outage, timestamps wait until a run count that the record names. A server ended that wait by its own count, at the very moment at which the master may move the time. Until the next record reached it, it used the old offset.

## Fix

A server waits for the record that ends the wait, for up to 5 s more.

## Test

`clock.TestBugAServerThatHearsLateStampsByTheTimeBeforeAnOutage`. The run on 70 servers was not repeated.

## Cost

After an outage, writes that take the server's time wait until it has heard. One that hears over 5 s late still stamps by the old time. Without that bound, it would wait for as long as there is no leader.
