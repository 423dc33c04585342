# B406: Kubernetes would restart a server that must stay down

## How it showed

It was K64, known from reading. A server that is started again after exit code 3 joins the masters that it has just refused.

## Cause

A server has no disk, and a StatefulSet restarts its container after any exit.

## Fix

With `--stay-down-file` the server leaves a file, and does not start while that exists. The chart puts it in an `emptyDir`, so deleting the pod is the person's word.

## Test

`accidents.TestBugServerThatIsLeftBehindExitsWithTheReason`, which now starts it again.

## Cost

A flag. `kubectl drain` needs `--delete-emptydir-data`, and an eviction counts as that word too.
