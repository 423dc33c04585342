# B198: a lost object of off-site log could not be given up

## How it showed

[An earlier entry](698-b198-a-lost-offsite-log-cannot-be-given-up.md) has that. The restored tablets that needed the object never served.

## Cause

`accept-loss` knew only the logs of this cluster's servers.

## Fix

It also takes a copy's URL. The leader reads the point's log, and records the objects that are missing or damaged in the source's record. A replay leaves those out, as it does a hole in a server's log.

To end the log at the hole would also take writes from tablets that do not need that object.

## Test

`sim.TestBugALostOffsiteLogCannotBeGivenUp`, which now names the copy, and checks the rows.

## Cost

A field in the source's record.
