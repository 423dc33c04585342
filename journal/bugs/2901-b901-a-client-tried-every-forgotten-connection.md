# B901: a client tried every connection that a firewall had forgotten

## How it showed

A socket filter dropped all that came on a client's open connections, as a firewall does after a restart. New connections worked. An increment, a put and a get then failed in turn, each after its 10 s.
The last release did the same. In the simulation, one call had no answer in a minute.

## Cause

The call, its probes and the questions about its name each took the next idle connection, and waited for up to 10 s. Only `Pool.Recheck` dialled, and it keeps the others if the same process answers.

## Fix

A client closes its idle connections to a node that has not answered its probe. A read then takes 2 s in the simulation, and a write 3.
To close them only when the probe has used up its 5 s was tried first: 6 and 11 s.

## Test

`sim.TestBugAClientTriesEveryConnectionThatAFirewallHasForgotten`, which fails without the fix.

## Cost

After a silence of 2 s, clients dial a server again, as fast as their windows grow. A server that is silent so long has mostly been evicted, which closes them too.
