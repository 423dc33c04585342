# A check at full rate

## Problem

[230](230-the-check-of-the-release.md) struck clusters that took 20,000 rows a second, a hundredth of the main job. Half an hour at the full rate is
3.6 billion readings and 39 billion scanned rows. `tern bench chaos` keeps every call in memory, and no disk of ours holds the readings: 180 GB in three copies.

## Options

**The record.** An entry for each row would take tens of GB. But if a reading follows from its key and is sent only once, two times for each batch say
what a scan must and may return: 58 MB, and more only for batches that failed in part. Scans are then judged as they come, and not kept.

**The space.** None but the last was built.

| | against it |
| --- | --- |
| Values that compress to nothing | Flushes, merges and replays would have far less to do than in the main job. |
| Expiry by age | Near its end, a row that was lost looks like one that expired. |
| Tables in turn, each read back whole and then emptied | A row need only outlive the faults of one or two turns. |

## Choice

Tables in turn, and each keeps 100 devices to the end, which also checks `DropRows`. [e2e/outside](../test/outside/README.md) is the program. Its author read
no code of Tern's. Its tests forge answers. And when rows were dropped and added behind its back, by hand, it reported all three changes.

The first round, on commits before the release, found **no wrong answer and no lost write. The limit of 60 s held, and that of 1 s did not.**

| where | seed | seconds, faults | readings a second: asked, median | acknowledged | longest stall | longest outage |
| --- | --- | --- | --- | --- | --- | --- |
| 11 machines with TLS, 4f11f0f, two generators | 27209, 27210 | 317, 9 | 2,000,000, 1,980,000 | 503 million | **1.56 s** | 32.6 s |
| a shared machine, on crowded cores | 27002 | 450, 32 | 400,000, 394,000 | 129 million | **1.92 s** | 33.9 s |
| the same, with the generator short of cores | 27004 | 151, 13 | 2,000,000, 1,280,000 | 171 million | **1.62 s** | 6.4 s |
| the same, with the nodes' cores shared | 27005 | 170, 10 | 1,400,000, 550,000 | 89 million | **1.21 s** | 32.9 s |
| the same, with the generator short of cores | 27006 | 46, none | 2,000,000, 1,920,000 | 83 million | **2.51 s** | |
| the same, on crowded cores, at 6167bfc | 27008 | 481, 32 | 400,000, 398,000 | 152 million | **2.81 s** | 28.8 s |
| the same, with eight quiet cores for each side | 27007 | 120, 6 | 1,100,000, 1,097,000 | 95 million | 0.40 s | 29.3 s |

Only the first and last rows say much about time. On the 11 machines, 1 s was passed at five moments: while a storage node was silently without power, after a server was
restarted, and three times with no fault, while tablets moved. Outages of about 30 s are all restarts of everything with one storage node staying away.

## Wrong guesses

- That the program's own lateness in waking would show when it lacked cores. In 27006 it had no core to spare, and woke at most 0.09 s late.
- That small machines behind TLS would carry only a part of the main job. They carried all of it.
