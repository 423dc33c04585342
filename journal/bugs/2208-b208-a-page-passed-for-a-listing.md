# B208: a proxy's page was taken for an empty listing

## How it showed

An independent test of backups answered listings with a maintenance page and the status 200. Pinned files were deleted, a release succeeded, and a revoked token came back.

## Cause

The S3 library takes any XML for an empty listing, any 200 for a success and any 404 for a missing object. Likewise etcd answers a request whose key has a flipped bit, and the answer does not repeat the question.

## Fix

One transport checks every answer of a bucket against its request. A write must have an ETag, or is read back. A sweep fails if its own pins are not listed, and a founding if neither its point nor a later one is.
Without TLS, an etcd listing or an absent key is believed only once a second request has counted as many keys at the same revision.

## Test

`s3.TestBugAProxysPageAnswersNoRequest`, `etcd.TestBugAnAnswerToAGarbledQuestionIsNotBelieved`.

## Cost

Listings of a bucket are parsed twice. Without TLS, listings of etcd and reads of absent keys take two requests.
