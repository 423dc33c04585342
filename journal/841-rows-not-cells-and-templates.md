# Rows in place of cells, and templates for text

## Problem

A messy row has five cells, and each stage handled them one by one. On one core, in ns for each row: 170 to append, 550 to sort, 1,350 to pack, 1,190 to flush.
A tidy row took 300 in all. The encoder compared each cell's key and qualifier with its neighbour's, and started zstd for each of four short columns.

## Options

| option | result |
| --- | --- |
| **One memtable entry for the puts of a write to a row** | Sorting fell from 550 to 240 ns, and appending rose by 35. |
| **Copies go on sharing keys and names,** so that places are compared, not bytes | No gain by itself that the noise let us see: without templates, packing and flushing cost what they had. |
| **Templates and dictionaries** | Packing 1,350 to 900, flushing 1,190 to 800–950, and 35.0 to 19.8 stored bytes. A day's answer fell from 167 to 85 KB. |
| **A series' last rows get a block of their own** | A tidy day fell from 147 to 113 µs, in one run. |
| Encode once: keep late rows in a layer of their own, so that a flush copies every packed block | Not built. It doubles the slices, and so the cold reads. |
| Keep a block by rows in memory | Not built. Every reader of a cell would pay for a second shape. |
| Templates in write batches | Halves a messy batch, from 71 to 37 bytes a row, but the server decodes it in 195 ns, not 76. Left out. |

Templates had to pay on other text too. These are blocks of up to 200 rows, with a text key and one value: bytes, and ns to encode and to decode, for each row.
The first five shapes are made up, in `text_test.go`. The others are dpkg's log, and items from the test data of Go's `encoding/json`.

| text | zstd | templates |
| --- | --- | --- |
| a sensor's JSON | 18.8; 154; 66 | **9.3**; 150; 81 |
| locations, with an optional field | 15.4; 129; 55 | **9.5**; 188; 82 |
| events, with a UUID and a message | 36.5; 233; 84 | **24.7**; 244; 105 |
| a web server's log | 18.8; 138; 57 | **10.6**; 215; 107 |
| doubles in full | 29.3; 188; 70 | 27.9; 215; 73 |
| dpkg | 14.8; 105; 50 | 13.4; 130; 54 |
| coordinates | 17.7; 124; 50 | 16.2; 208; 54 |
| a source tree | 17.0; 113; 46 | 15.6; 140; 50 |
| a catalogue's events | 26.9; 184; 72 | **27.3; 305; 109** |
| users' profiles, of 1.5 KB | 288; 1,536; 543 | 287; 1,583; 549 |
| a messy row, of five columns | 33.4; 359; 152 | **18.0; 240; 132** |

## Choice

The first four. Templates take a third to a half off telemetry, on disks, in caches and on the network. **For a single column they cost up to 70% more to encode and 90% more to decode.**
They save CPU only where a row has several short columns. They are version 2 of the [block format](../docs/formats/block.md), written once the cluster has version 4, and sent only to clients that ask.
For others the server decodes and encodes every such block, which is slower than before.

A row is thus still encoded twice on a server if late rows cut its block, and otherwise once. A block that is copied whole no longer has its values decoded.

The floor for sorting, packing and flushing is 650 ns, and they take about 2,000. The profile is flat: the two encodings are two fifths, and no function has a tenth.

## Wrong guesses

- That a template from the first item would do, as in the trial. Rare words and optional fields need a sample, a second one from the misfits, and a second template.
- That templates would be quicker than zstd everywhere. The first version was up to three times slower on documents, for no fewer bytes. Items with prose, or over 1 KiB, are now left to zstd.
- That a merge of runs has as many entries as its inputs. A row in two runs is expanded into cells, and `FuzzRowsOfManyCells` found the last ones lost, before this was committed.
