# B233: Google's Python client repeated a large row, or failed

## How it showed

An independent test of the clients scanned a row of 5 MiB. After another row the scan failed with `InvalidChunk`. After a broken connection it returned the row twice.

## Cause

That client takes a row's key from the first chunk of its last response. Tern cuts a row near 4 MiB and, as the protocol allows, did not repeat the key.

## Fix

For Python's data client, which names itself in `x-goog-api-client`, each response begins with the key. Others get none, since a key within a cell is against the protocol.
The first fix went by the user agent alone. An independent test of it found that the classic client of 2.35.0, which has a parser of its own until 2.46, then refused large cells. A reset never begins a response: the chunk before it is always still unsent.

## Test

`TestEachResponseOfACutRowCanBeginWithItsKey`, and `TestGooglesPythonClientScansPastARowThatIsCut` with the real client, and `TestOnlyPythonsDataClientGetsAKeyWithinARow`.

## Cost

One key for each 4 MiB. A proxy that replaces those headers would bring the client's flaw back.
