# B260: A revoked token went on reading

## How it showed

An independent test of the known suspects cut a server off from etcd, and revoked a token. It read rows for up to 8.6 s after the command had returned.

## Cause

The revocation was only a write to etcd.

## Fix

The leader also tells each server and master, and answers once each has heard, or no longer serves. A server reads the tokens when it joins. A fenced one relays nothing, and its gateway's calls are judged by the tablets' owners.

## Test

`e2e.TestBugARevokedTokenWorksAtAServerThatMissesEtcd`.

## Cost

A new call, `control.Revoke`. A revocation may wait for a lease to end. A node without a lease that misses etcd still judges its own metrics and profiles by its old copy.
