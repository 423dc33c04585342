# B539: a shunned server was fenced again every 20 s

## How it showed

A check of the fixes for bad links saw it. In a simulation, a server that loses large packets was fenced five times in 100 s.

## Cause

The leader fences an incarnation that it cannot reach unless that has declared itself unused. But the first poll that arrived made each new incarnation give up that declaration.

## Fix

A poll says if the server is shunned. It then stays unused until it is pardoned, or is asked to open a tablet.

## Test

`sim.TestAServerThatHearsThePollsButStaysCutOffIsFencedOnce`.

## Cost

A poll has one more field.
