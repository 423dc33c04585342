# B511: curl cannot write through an HTTP/2 proxy

## How it showed

An independent test of the fix of B474 wrote 0 of 20 rows through nginx.

## Cause

curl's redirect is a byte short, so that it fails without `-L`. Over HTTP/2 the proxy turns that into a reset, and curl fails with `-L` too.

## Fix

None. curl sends the same request with and without `-L`, follows only a 3xx, and takes any whole 3xx for success. So only a break can make it fail, and over HTTP/2 a break is a reset.
A whole redirect would bring back B474, a success that wrote nothing. To write without a redirect would let a request that was given up land late. `--http1.1` works.

## Test

`e2e.TestBugCurlCannotWriteThroughAnHTTP2Proxy`, which is expected to fail.

## Cost

None.
