# curl fails unless it follows the redirect

## Problem

An HTTP write is applied only once its caller has followed a 303 ([871](871-an-http-write-is-confirmed-by-a-redirect.md)). Without `-L`, curl wrote nothing and exited with 0, even with `-f`. A script would lose every row in silence.

## Options

| option | fault |
| --- | --- |
| Write at once for a caller that may not follow | A request that was held up could then land over a later write. |
| Take the connection's start as proof that the caller waited | A TCP balancer answers the handshake itself. |
| Answer 4xx unless the request says that it follows | Every client would need a parameter, and a copied command with it and without `-L` is as silent. |
| Cut the 303 short by a byte, for curl | It goes by the `User-Agent`. |

## Choice

The last. curl without `-L` prints that nothing was written and exits with 18. With `-L` it reads no body from a connection that is about to close, and so succeeds.
`e2e.TestCurlSucceedsOnlyIfItsRowsAreWritten` runs the real program, 7.88 here. Other clients that follow no redirects get a whole 303, and must look at the status.

## Wrong guesses

None was tried. A proxy that buffers answers may turn the short one into a 502 even for `curl -L`. That is an error and no loss, and has not been tested.
