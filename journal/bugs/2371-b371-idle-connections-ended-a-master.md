# B371: Idle connections ended a master

## How it showed

An independent test of the masters' records held 4,500 connections to etcd's port without TLS, each of which had sent gRPC's greeting. The master ran out of files, and exited.

## Cause

B259's fix bounds only connections that have yet to greet.

## Fix

The port hangs up on new callers while four fifths of the process's files are open, and closes connections that have had no call for a minute. A fixed share would have kept a large cluster's own nodes out.

## Test

`e2e.TestBugIdleConnectionsUseUpAMastersFiles`. It does not wait for the minute.

## Cost

During such a flood a node that connects anew waits, or uses another master.
