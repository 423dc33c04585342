# The gateway serves gRPC on an HTTP/2 framer

## Problem

A single-row write through the gateway took 165 to 200 µs of CPU on full servers. A grpc-go server that does nothing takes 26.
A profile of 82e4e8d6 put 36 µs in gRPC's frames, 42 in admission, contexts and growing stacks, and 12 in pinging the caller.

The gateway also needed things that grpc-go does not offer, and got them from underneath. Three parsers followed the frames on the socket:
one slipped pings between them, one counted refusals and injected a bad frame to probe gRPC's queue, and one metered strangers.
A cast to gRPC's private stream read a message's length before its body. Answers were counted by watching buffers come back to a pool, which B98 showed to leak.

## Options

1. **Keep grpc-go, and merge calls behind its handlers.** Not built. Each call would still have a goroutine, a context with a timer, a map of
   metadata, and four trips through the writer's queue. That leaves at least 26 µs of a target of 55, and all three parsers.
2. **`net/http`'s HTTP/2 server.** Not built. It also has a goroutine for each call, cannot ping on demand, and does not let us hold back a stream's window.
3. **`x/net/http2`'s `Framer` and `hpack`, with our own streams and flow control.** Built: `grpcconn`.

[851](851-small-writes-are-merged.md) has the measurements, since the two were made together.

## Choice

The third. What follows from owning the frames:

- **Whoever queues a frame writes it,** with a system call that cannot wait. Only what the socket refuses goes to a goroutine, as does everything under TLS.
- **A handler waits in `Send` with its own buffer,** so an unread answer is counted from when that waits until it returns. Nothing can leak.
  A connection holds 96 KiB besides, which now count too once its socket has been blocked for 0.1 s.
- **Refusals are counted where they are queued.** The probe and its quiet time are gone, and a cancelled call costs no answer (B133).
- **Only seven headers are kept.** A refusal quotes none.
- The pulse that watches for pauses beats only while there is a connection: 40 wake-ups a second less on an idle server.
- Callers' pings are no longer limited to one in 5 s. Their answers count as refusals, which bounds them.

We now maintain about 900 lines of HTTP/2. Google's Go, Python, Node and Java clients test them in `test/compat`, and `FuzzFrames` and the hostile callers of `test/e2e` do the rest.

Tests that went or changed:

| test | now |
| --- | --- |
| `admission.TestFramesAreFollowedHoweverTheyAreCut` | Its parser is gone. `grpcconn.TestOnlyTheAnswerToALaterPingCounts` checks which answers count. |
| `admission.TestOnlyTheMessageThatMeetsAResetIsWrittenOff` | No buffer is lent to gRPC. `bigtable.TestBugCancelledScansLeakTheGatewaysBudget` still checks B98 from outside. |
| `rpc.TestACallSaysThatItWasSentBeforeItIsAnswered` | `rpc.WhenSent` had lost its last user, and is gone. |
| `rowcodec.FuzzChunks` | Its reference is now a plain encoder in the test. A response of over 192 KiB must be one row; before, it had to come from generated code. |
| `admission.TestBuffersHaveTheSizeAskedFor` | Moved to `grpcconn`. |
| `admission.TestPingsGetThroughABusyConnectionAndSpoilNoCall` | No longer sends 70 KiB of headers: handlers can send no metadata. |

## Wrong guesses

That the gateway's own work was most of the cost at a moderate rate. At 20,000 calls a second the cluster took 9.5 cores, against 10.0 before.
The rest was wake-ups, of which the log's syncs caused most.
