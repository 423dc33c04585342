# Cells from the future

## Problem

One device whose clock is a year ahead gives every window of its tablet a newest timestamp in the future, so none moves to the bucket. In a trial with one such device of 33,
nothing moved, against 80% without it, and the status was silent.

## Options

| where the limit is checked | |
| --- | --- |
| in clients and gateways | Five ways in, each with a cached schema and a clock of its own. Not built. |
| **at the tablet's gate, beside the families** | One comparison for a cell. Direct, relayed and conditional writes all pass there, and recoveries and restores do not. |
| in the tablet's engine | Replays pass there too, and would refuse what was acknowledged before the limit fell. Not built. |

| how the status finds the keys | |
| --- | --- |
| the tablet's range alone | It leaves thousands of devices to search. |
| the newest cell's key in each slice | A new field in every catalog row, for a rare case, and absent from old files. |
| **a scan for future timestamps, of each table's worst tablet on a server** | Blocks have bounds on their timestamps, so it reads few. One scan from each end, once a minute. |

## Choice

The limit travels in the tablet's row, as `TierAfter` does. A cell whose timestamp the server chooses is exempt: an increment takes that of the column's newest version, which may be from
before the limit. So is a replica. A copy of a backup gets the limit once it is loaded. The least limit is the 2 s by which right clocks may differ.

An import checks the limit itself, where a fault still has a line number. It judges a file as of its first run, or a later run would find other lines bad and refuse to resume.

A time in a key is not judged, since the table does not know the key's layout. The status counts what such keys hold back, and names only the tablet.

## Wrong guess

That bridges needed no change, since they already set aside a row that is refused as invalid. But 1,000 bad messages in a row stop a bridge, and one device that empties its buffer sends that many.
So the refusal has a flag, and does not count.
