# A batch is split along its critical path

## Problem

A batch waits for the slowest of 490 owners, on machines whose clocks differ by more than it takes. No node's own metrics say where that time goes.

## Options

| option | why not |
| --- | --- |
| Histograms of each step at each node | They describe the typical share, and a batch is its worst. |
| Timestamps in each node's log | The clocks differ, and the files would be a load of their own. |
| **Each answer carries its durations back, and the network is what is left** | |

## Choice

[A patch](1780-split.patch), which changes the messages and so is no part of the product. With `TERN_SPLIT=PREFIX`, each generator appends 85 bytes for every batch and a tenth of the scans, and `bench/split.py` prints the means.
"Network" includes the wait for a core at either end. The parts add up to within 0.1 ms for a batch, and 0.3 for a scan.

These are batches of one run of fe21146e at full size, in ms. A bare round trip's median was 2.5.

| | the calmest 15 s: median | its p99 | two machines with round trips of 12 to 27 ms: median |
| --- | --- | --- | --- |
| the generator and the client | 4.5 | 6.9 | 10.7 |
| to the relay and back | 6.5 | 12.4 | 28.0 |
| the wait for a beat | 25.6 | 38.1 | 25.1 |
| for the owner's earlier delivery | 0.5 | 15.9 | 79.9 |
| to the owner and back | 8.0 | 13.1 | 48.2 |
| the owner's work | 0.6 | 1.0 | 2.4 |
| the other owners' records | 2.7 | 3.1 | 3.6 |
| two copies: network; sync | 4.7; 4.3 | 9.1; 6.3 | 16.6; 3.8 |
| the third copy, or a witness | 6.5 | 12.7 | 19.3 |
| the receipt, and the relay's answer | 8.5 | 9.7 | 28.1 |
| **all** | **72** | **128** | **266** |

The median share was back 29 ms before the last. A calm scan took 9.3: 4.0 for the network, 3.6 for the fence check, 0.3 for the server's work and 1.4 in the generator. At its p99 of 28 those two round trips took 14.0 and 7.7.

## Wrong guesses

- That the owners' or the disks' work would show. Together they are 5 ms of 72. A batch is four round trips to the slowest machines, and was then made to wait for three more ([1783](1783-beats-overlap-where-cores-are-not-short.md)).
