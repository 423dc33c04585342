# The gateway keeps the generated protos, for now

## Problem
Most users arrive through the Bigtable API, so its cost per row matters. It must also ignore nothing: a client newer than
our protos can send a field that changes what a request means, and protobuf would skip it without a word.

## Options
Rows of one 64-byte cell, on a busy machine, three runs each:

| step | ns a row | allocations a row |
| --- | --- | --- |
| generated code decodes `MutateRows` | 1,080-1,380 | 8 |
| looking for unknown fields by reflection | 1,050-1,390 | 10 |
| translating into a block, asking each message for its unknown fields on the way | 113-119 | 0 |
| building `ReadRows` chunks in reused memory | 49-67 | 0 |
| the same, and generated code encodes them | 350-480 | 0 |

## Choice
Reflection checks every request but `MutateRows`, where it would double the cost; there the translation checks each message
itself. A test plants an unknown field in every message of a request in turn, so the two ways cannot drift apart.

Chunks, and the bytes they point to, are reused from response to response and from call to call. That is sound because gRPC
encodes a message before `Send` returns. It would not be with a stats handler that kept messages, so there is none.

What is left is nearly all generated code: nine tenths of a write, and over four fifths of a read. Walking the wire format by hand
is the next step, and would replace only `batch.addEntry` and `response`. (It was [taken later](110-the-gateway-codes-rows-by-hand.md).)

## Wrong guesses
We first cut responses wherever 256 KiB fell, as the protocol allows. Every test of small rows passed, the random ones too. The
test of a 100 MiB cell failed, and not for its size: Google's Go client checks after each response that no row is open. Any long
scan of rows with several cells would have failed. Responses now end with a row, unless the row is too large for a 4 MiB
client, and that one client, known by its headers, gets even those whole.

The size itself was arbitrary. Three of Google's Python system tests break a scan of 550 KB after its fifth response, and failed
because we sent fewer. Responses now have about 64 KiB.
