# B261: An empty token file acted as the admin

## How it showed

An independent test of limits made a token with an empty `--token-file` and a `cluster.json`.

## Cause

An empty token counted as none, so the manifest's token or the machine's certificate was used.

## Fix

An empty file or flag is refused. So is an empty `TERN_TOKEN`, where other credentials would take its place.

## Test

`cli.TestBugAnEmptyTokenActsAsTheAdmin`.

## Cost

A script that empties `TERN_TOKEN` to use a certificate must unset it.
