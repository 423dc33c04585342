# B164: a bucket that refused uploads in parts was adopted for good

## How it showed

A store that answers such uploads with 501 passed the trial, and its URL was recorded. No file of over 8 MiB could then be flushed.

## Cause

The trial was said to make each kind of request, but only listed uploads.

## Fix

It finishes one upload in parts, reads it back, and aborts another, by the code that files use. Each master has a name of its own for that.

## Test

`s3.TestATrialFindsAStoreThatRefusesAnyStepOfAnUploadInParts` refuses each of the four requests in turn.

## Cost

Seven more requests, once in a cluster's life. The part has one byte, so a limit on the size of a request is still not found.
