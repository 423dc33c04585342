# An HTTP write is confirmed by a redirect

## Problem

A write that its caller gave up must never land over a later one. A request that was held up looks like a new one, so the Bigtable gateway
asks its caller with a `PING`. HTTP/1.1 has none.

## Options

Only the last was built. The others were ruled out by argument.

| option | fault |
| --- | --- |
| See whether the connection has closed | The close can be held up longer than the request. |
| Send a 1xx status, and wait for TCP to acknowledge it | Any TCP balancer acknowledges it. |
| `Expect: 100-continue` | Few clients send it, and those send the body anyway after a second. |
| Require timestamps | A late put still replaces a cell of the same timestamp, and undoes a delete. |
| A ticket that the caller fetches first | No stock client does that by itself. |
| 307 | The body travels again for each question. |
| 303, while the server keeps the rows | A second round trip, and the caller must come back to the same server. |

## Choice

303. Each question of `client.WithCaller` is a redirect to a new secret address. That holds even through an HTTP proxy, where a `PING` does not.
`curl -L`, Go, Python's `urllib` and `requests`, and Node's `fetch` were each seen to follow it. A client that follows none writes nothing, and the body of the 303 says so.
But plain `curl` exits with 0 then, even with `-f`.

## Wrong guesses

One question seemed enough. The client asks again for a server whose reading is new, and at each retry, and Go follows only nine redirects.
So the later ones are spaced out over 8 s, and then the remaining rows are refused with 503.
