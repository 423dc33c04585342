# B258: shares that came as a list skipped their checks

## How it showed

An independent test of limits and rights sent `relay-write` with shares of 5 and -4 entries as a CBOR list. The server panicked.

## Cause

The checks were in `UnmarshalBinary`, which the decoder calls only for a byte string. It fills the same type from a list by reflection.

## Fix

Every packed type of a message (`Shares`, `ShareOutcomes`, `Cuts`) decodes through `codec.Unpack`, so there is no way round its checks.

## Test

`TestAPackedFieldThatComesAsAListIsRefused`, and a quarter of the requests of `TestNoExtremeRequestEndsANode`.

## Cost

One more copy of about 50 bytes a share.
