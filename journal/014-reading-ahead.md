# Reading ahead without trusting what comes with it

## Problem
A day of one device is about 14 blocks, and a round trip to a storage node takes a millisecond or so. They must come
in one read. But a read is retried on another copy when it fails its check, and if it checked all its blocks, damage to
different blocks on each copy would fail a read for which every block still exists.

## Options
We compared these on paper only: check everything that a read returns, and fall back to single blocks; or check only
the piece that is needed now.

## Choice
A cursor keeps its latest read. Each piece in it is verified when its turn comes, cached only then, and read again by
itself if it fails. The same rule opens a tiny section in one read, and gives a compaction a whole partition at once.

A range of up to 128 KiB is fetched whole. A longer one starts at 16 KiB and grows fourfold to 1 MiB. Counted in
`TestWhatScansAskOfTheSource`: a cold day takes three reads (footer, index, blocks), and the next day one.

The cache is otter, holding blocks still encoded. With everything cached, a day of 4,320 rows from six sections, past
six older ones, takes 32 µs on one core, and otter's look-ups are 8% of that profile. One row from the same twelve
sections takes 14 µs.

## Wrong guesses
None measured.
