# How long a third copy has on slow disks

## Problem

On 1,000 nodes whose round trips took 5 ms, and 68 at the 99th percentile, witnesses took 10,000 notes a second. That was a tenth of all CPU, and most of etcd's writes.

## Options

- **A longer fixed wait.** Every stall of a quiet cluster would cost that much more.
- **A limit on the rate of notes.** Writes would then wait out a stall, as they once did.
- **A wait that follows how long two copies take.** A witness takes about as long itself.
- **Moving logs off a node that is often last.** A group's servers would have to agree on it. It was not built.

## Choice

`wal.CopyTimes`, in writers and relays. The wait stays 5 ms while two copies usually take less than that, and grows to 25.

In the simulation, 12 servers behind a relay wrote 3,100 records to disks whose syncs took up to 12 ms. The slowest batch took 26 ms in every case.

| | messages to and from witnesses, in six runs |
| --- | --- |
| before | 3,570 to 4,375 |
| only the longer wait | 4,500 to 5,442 |
| only the fix below | 1,584 to 2,742 |
| both | 0 |

It has not been measured on real machines that are slow.

## Wrong guess

That the wait was all. An owner took a relay's three answers one by one. If 20 ms had passed, it found the third copy late after the second, and asked its witnesses with the third answer in hand.
