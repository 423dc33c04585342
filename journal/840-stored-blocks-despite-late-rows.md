# Stored blocks are sent despite late rows

## Problem

A scan is cheap when stored blocks go to the client as they are. A block may hold cells that are not in the answer, and none of those may be dead.
The test for that compared only times, so one late row made every block that it cut into private. And a client kept only one block for later parts to name,
so a late row's own block was decoded for a few rows. With 2% of readings late, a messy day cost the servers 3,200 to 6,500 µs, against 900 with none.

## Options

| option | result |
| --- | --- |
| Skip the test, and keep 16 blocks | 6,500 to 4,200 µs by the first, and to 2,400 with both, in a trial. **It sends overwritten cells.** |
| Ask every newer layer whether it has a key of the block | Not built. It is a second merge, and does nothing for deletes or version limits. |
| Let the client merge the layers | Not built. It would be sent every dead cell. |
| **Queue a block's spans until all its cells have come** | Built. |

## Choice

If every cell of a block is in the answer, none is dead, whatever could have killed it. So `scanreply` counts the cells of each block that it is given, and holds back at most
512 KiB behind one that is undecided. One that turns out to lack a cell is decoded after all. The old test still serves for blocks that stick out of the range.
The proof holds for tables with deletes or version limits too, whose cut blocks were never sent before.

Both ends keep up to 16 blocks, the latest used first. With a list of one, that is the old protocol, so old clients and servers need no second path. A block is never sent twice:
if the client has had to forget it, its other spans are copied. A reverse scan's rows are joined into one part that runs backwards.

The merge gathers short spans into a block of its own, which would spoil the count. It now charges a layer for each turn, not each span, and starts it with credit for 64 short turns.

On one core, with one tablet of 167 messy devices fed as a server would feed it, a day took 1,080 µs with this change alone, and about 700 with entry 841.
From one file, with no late rows, it takes 113. The floor is about 70. What is left is 400 rows that must still be encoded: 160 that are not yet packed, and 240 from three blocks
that stick out of the range. Decoding the other rows' keys is a fifth.

`TestStoredBlocksAreSentDespiteLateRowsButNeverWithADeadCell` and the tablet's model test decode every block that is sent, for random ranges, filters, limits, directions and clients, and look
each cell up in a model. With the test of privacy taken out, 13 of the first one's 24 seeds found a dead cell.

## Wrong guesses

- That the slots should be a ring. The block that has a device's late rows is opened hours before it is finished, and would fall out of one.
- That duplicates would often force a block to be decoded after all. It is 0.2 blocks of a day's 32.

## Changed tests

`TestOnlyALayerOfLongSpansPassesItsShortOnes` expects late rows to pass, and layers that alternate to pass until their credit is spent. The fake cursor of
`TestABlockThatLateRowsCutIntoIsSentOnce` and `TestLayersInterleavedAnyhowComeOutWhole` keeps a borrowed block open for all its spans, as real ones do, and the first now marks them private.

`TestAnAnswerIsAPrefixOfWholeRowsAndRestIsTheRemainder` later failed with seed 9040058466864649594. Its reader did not know that a part may name an earlier block, as the protocol has long allowed.
A filter that passes whole spans can now cause that. The reader follows names as the client does, and the assertions are unchanged.
