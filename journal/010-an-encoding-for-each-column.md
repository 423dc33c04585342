# An encoding for each column

## Problem
Stored bytes are the largest bill, and every row is encoded several times on its way to its last file. A general
compressor over rows does poorly on readings: zstd at level 1 left 29 bytes of a fleet row. We may not know the
layout of a key or a value.

## Options
Bytes a row for one block, from `TestSizes`. The other side is zstd level 1 over the same cells laid out row by row.

| data | zstd over rows | by column |
| --- | --- | --- |
| fleet, 310 rows of one device | 29.0 | 15.0 |
| fleet, 31 rows each of ten devices | 29.5 | 16.3 |
| fleet, a batch of 330 in order of arrival | 37.7 | 28.7 |
| the same fields packed without alignment | 35.6 | 19.4 |
| text keys, five columns, one of JSON | 40.6 | 22.0 |
| the same, a batch from 330 devices | 56.1 | 51.2 |
| 1,000 random bytes | 1,031 | 1,002 |
| one fleet row | 110 | 127 |

On a busy machine the first line took 76 ns a row to encode and 30 to decode; the text rows took 860 and 520 for
their five cells; the random values 246 and 163.

## Choice
Each column tries encodings from fastest to slowest, and stops at the first that is good enough: words packed as
numbers, then byte planes, then shared prefixes or a compressor. Values are first sorted into groups by family and
qualifier, so a counter stored beside JSON is still packed as a number. A 512-byte sample spares text and random bytes
the attempts that cannot work.

A few large steps are listed apart from the rest. That is why a block of ten devices costs little more than a block of
one.

The compressor is zstd for files and S2 for batches. S2's author has moved on to a successor, so we tried LZ4 in its
place: a batch of the text rows took 950 to 1,040 ns a row to encode, against 590 to 660, and was no smaller. S2 stays.

## Wrong guesses
"Good enough" began as a third of the raw size. Sections with one row for each device just missed it, tried
everything else and gained nothing: 506 ns a row to write. At two fifths they take 272 ns, for the same 27.3 bytes.
