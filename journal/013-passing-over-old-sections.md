# Passing over old sections

## Problem
Every section holds every device. A scan of one device's last day falls between the first and last rows of every
section ever written, and a filter of rows says nothing about a range. Tables give no hint about their keys.

## Options
`TestScansPassOverOtherTimes` writes 260 devices with 1 or 30 rows each, in seven layouts: binary, newest first, hashed
IDs, hex IDs, names of uneven length before a decimal or a binary time, and paths before a written-out time. It then
makes 780 scans of times that the section does not hold.

| | scans that fetched a block |
| --- | --- |
| first and last row of each block, with blocks cut between devices | 732 to 777 |
| also bounds on what follows an anchor | 0 |

Block bounds work only when a device fills a block, and need every old index in memory.

## Choice
The footer keeps the least and greatest tail after a few anchors, such as "8 bytes in" or "after the first `#`". The
writer tries every anchor and keeps the narrowest. The reasoning is in `internal/sorted/tails.go`: a poor anchor can
cost a read, but never a row. The footer of a fleet section is 44 bytes and is cached apart from the indexes, so an old
section costs one cache look-up and nothing else of it stays in memory.

It does not help IDs of uneven length that no delimiter ends, and one wild time widens a whole section's bounds.
Scans then fall back on block bounds.

## Wrong guesses
Sorted keys differ only near their ends, so following every anchor looked nearly free. That held for fleet keys, at
24 ns a row. Random keys differ almost from the start: "user" and a random number cost 211 ns, and 32 hex digits cost
372. The writer now abandons an anchor once its tails are plainly scattered, and those cost 42 and 86 ns. Binary keys
with one row a device still cost 150 to 210.
