# B474: behind a proxy, curl succeeded with nothing written

## How it showed

An independent test of the gateways ran `curl -sSf` without `-L` through a proxy that adds `X-Forwarded-For`. It exited with 0.

## Cause

B282's fix gave proxies a whole redirect, though its padding alone gets the short one through.

## Fix

curl always gets the short, padded redirect. The detection of proxies is gone.

An independent test then found that nginx turns the short redirect into a reset of an HTTP/2 stream, so `curl -L` wrote 0 of 20, as before B282's fix. The detection of proxies had prevented that. It stays out, since a failure is better than a success that wrote nothing.

## Test

`e2e.TestBugCurlCannotWriteThroughABalancingProxy` now also runs curl without `-L`. By hand, 150 writes each went through nginx, HAProxy and Go's proxy, and without `-L` curl failed behind all three.

## Cost

A proxy may log a broken answer for each write by curl.
