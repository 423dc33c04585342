# B147: Node's client returned damaged text for values over 64 KiB

## How it showed

With default options, 90,000 bytes of Chinese text came back with three U+FFFD, and no error. The stored bytes were sound.

## Cause

The gateway cut a value at every 65,536th byte, and Node's client decodes each chunk by itself. The protocol allows any cut.

## Fix

A cut moves back, by three bytes at most, to the start of a UTF-8 character. Not to cut values at all would have broken responses of 4 MiB.

## Test

`rowcodec.TestALargeValueIsCutBetweenCharacters`, with characters of every length at every offset.

## Cost

Up to four bytes are looked at for each 64 KiB.
