# B732: a trace went on after its token was revoked

## How it showed

A token asked for `/debug/pprof/trace?seconds=3600`, and was revoked. 30 s later the trace was still coming, and had 1.4 MB. P70 says 2 s, on open connections too.

## Cause

Running calls were judged again each second, but a page only at its start.

## Fix

The visitor of a profile is judged again each second, and the profile ends if it would now be refused.

## Test

`e2e.TestBugATraceGoesOnAfterItsTokenIsRevoked`, which failed.

## Cost

A profile that is taken with a token also ends early if the node loses etcd. One with a machine's certificate does not.
