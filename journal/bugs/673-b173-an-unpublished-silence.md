# B173: a silence that its leader could not publish was forgotten

## How it showed

A paused server stamped a cell and died. The leader fenced it while its publications failed, and died too, and the storage nodes restarted. The cell expired early. It was reasoned first, and then shown in the simulation.

## Cause

Only a publication lists the silent servers. Neither the next leader nor the servers' roll call asks after a sealed server that the list lacks.

## Fix

The leader publishes between fencing a server's logs and recording it as sealed. Servers that are fenced together share a publication.

## Test

`sim.TestASilenceOutlivesALeaderThatCouldNotPublishIt` failed before.

## Cost

One more read and write of etcd in each recovery. It was not measured.
