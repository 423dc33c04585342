# B19: Somebody with no token filled a server's memory through the gateway

## How it showed
A stranger sent calls that were only headers, and never read. 35 connections of 153 KB each took a server to 3 GB.

## Cause
gRPC acts on each frame before the gateway hears of it. It keeps 1,024 refused calls and 10,000 answers for each connection, and by HPACK a few bytes stand for kilobytes.

## Fix
A limit on how long a write may block is no bound: a slow reader never reaches it. So a meter stands between TLS and gRPC until a call has shown a good token, and looks at the frames' headers.
It lets in one call at a time, and 256 KiB between two answers, counting each call as the most that its headers can hold. gRPC writes in order, so once an answer is written it holds nothing older.
A caller with a bad token still hears why. At most 128 connections may be past their settings without a token, and the oldest make way.

The other ports had a smaller hole. TLS holds up to 256 KiB of a certificate until the rest comes, and the native port has 8,192 connections. The native port, the gateway and etcd's ports now read
32 KiB at most from a caller who has yet to be let in. The HTTP port reads 64 KiB.

A caller with a token can still do what a stranger could: that is B109, and `TestBugCallerWithATokenQueuesRefusals` shows it.

## Test
`TestBugStrangersFillGatewayWithCalls` and `TestBugStrangersFillGatewayWithBadHeaders`: after 190 connections the server had 100 and 78 MiB. Also `TestAStrangerWhoDoesNotReadIsNotReadFrom`,
`TestStrangersWhoHaveCalledAreFewAndKeepNobodyOut`, `TestCallsAtOnceOnANewConnectionAreAllAnswered` and `TestAStrangersLongCertificateIsNotWaitedFor`.

## Cost
On a new connection, the second call waits until the first one's token has been looked up: not measured. A client with a bad token that sends many large requests at once may wait 10 s and see `UNAVAILABLE`.
A node's chain of certificates must fit into 32 KiB.

## Second review
The meter was compared with what gRPC does with each frame. It had a hole: gRPC reads on after a frame that names an old stream, and the meter took that stream's
answer for the end of the present call. So each answer read could buy two more calls. A stream must now be higher than the last. `TestAStrangerGainsNothingByNamingAnOldCall` shows
that on the meter alone, and fails without the fix. An attempt over a real connection did not get the timing right.

The HTTP port now has a limit too. `TestAStrangersLongCertificateIsNotWaitedFor` no longer leaves it out, and failed there before. A checker of health that keeps its
connection makes a new one after each 32 KiB, and sees no error: `TestChecksOfHealthMayKeepTheirConnections`.
