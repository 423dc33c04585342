# B535: a server whose stalls were over kept another from being fenced

## How it showed

K57: in a promise check, a server that stopped for 2 s of every 2.7 was not fenced in 30 s. That run's logs are gone, so **it is not proven that this was its cause.** It was found by reading.

## Cause

Nobody is fenced while more than one server, and over a tenth, are unsteady. That count included servers that were only settling, for up to a minute after their last stall.

## Fix

A settling server says when it would otherwise count as steady, and is then left out of the count.

## Test

`servermgr.TestStallsThatAreOverShieldNoOtherServer` and `tabletserver.TestASettlingServerSaysWhenItsStallsAreOver`. The simulation cannot stop a process's timers, and no real processes were run.

## Cost

A record that lives with the lease has one more field. On crowded cores, where others are unsteady too, nobody is fenced, as before. That may also explain K57.
