# The check, repeated

## Problem

The last fixes came after the fault tests of 095. So someone who had not read the code ran the check again, with new seeds, on
11 virtual machines of 8 cores. It failed at 133a3d1. The same commands passed at a960192, which has the fix.

## A cluster on each machine

Each run is `tern bench chaos --json --seconds 150 --seed SEED` with these flags, once at each commit. With no `--faults`, all eight
kinds strike. The cells give violations, and the longest outage.

| seed | `--masters` | `--stores` | other flags | 133a3d1 | a960192 |
| --- | --- | --- | --- | --- | --- |
| 98101 | 3 | 3 | | 0, 10.7 s | 0, 11.8 s |
| 98102 | 3 | 5 | | **13**, 7.8 s | 0, 7.0 s |
| 98103 | 1 | 3 | | 0, 8.3 s | 0, 8.1 s |
| 98104 | 1 | 5 | | 0, 7.3 s | 0, 6.7 s |
| 98105 | 3 | 5 | `--faults wipe,rollback,rot,reshape` | 0, 0.6 s | 0, 1.7 s |
| 98106 | 1 | 3 | `--faults kill,kill-all,pause,term,reshape` | 0, 9.7 s | 0, 7.7 s |
| 98201 | 3 | 5 | `--servers 4` | **6**, 5.4 s | 0, 6.5 s |
| 98202 | 3 | 3 | | 0, 9.1 s | 0, 7.6 s |
| 98203 | 1 | 5 | `--servers 4` | 0, 6.0 s | 0, 8.6 s |
| 98204 | 1 | 3 | | **9, 65.9 s** | 0, 5.9 s |
| 98205 | 1 | 3 | `--faults wipe,rollback,rot,reshape,kill` | 0, 1.3 s | 0, 2.3 s |
| 98206 | 3 | 5 | `--faults kill,kill-all,pause,term,reshape` | **1**, 10.8 s | 0, 6.4 s |

| in all | kill | kill-all | pause | term | wipe | rollback | rot | reshape | calls on single rows | rows acknowledged in bulk | scans |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 133a3d1 | 507 | 131 | 170 | 284 | 59 | 55 | 72 | 7,832 | 4,736,628 | 23,915,372 | 194,482 |
| a960192 | 507 | 130 | 170 | 278 | 61 | 53 | 76 | 7,959 | 4,662,736 | 23,920,563 | 186,445 |

The 29 violations were 28 `node-failed` and one `not-back-in-time`, and all came from restarts that ended with "address already in
use". A local cluster drew its ports from 10000 to 32767, and these machines give outgoing connections ports from 16384 to 32767.
`ss` showed one of the recorder's own connections holding a dead server's Bigtable port. In 98204 the node shut out was the only
master, for 65 s. No answer was wrong, and no row was lost.

## One cluster on separate machines

Four machines each had a storage node in its own domain. The first three had a master, and the last three a server with
`--buffer-bytes 256MiB`. A fifth ran `tern bench chaos --json --masters … --bigtable … --seconds N --seed SEED`.

Each run had three faults, on machines with all three roles: one lost power for 12 s, all four lost it for 7 s, and one was
partitioned for 35 s. In 98302 the partition came first, and clients could still reach that machine.

| commit | seed | seconds | reshapes | calls on single rows | rows acknowledged in bulk | scans | violations | longest outage |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 133a3d1 | 98301 | 160 | 785 | 425,788 | 2,372,039 | 16,065 | 0 | 10.5 s |
| 133a3d1 | 98302 | 170 | 997 | 475,208 | 2,676,010 | 17,303 | 0 | 9.4 s |
| a960192 | 98303 | 170 | 854 | 408,699 | 2,511,676 | 14,247 | 0 | 9.1 s |

More load came from `tern bench fleet --masters … --devices 2000 --rate 500000` (seeds 98311, 98321 to 98325, 98331 to 98334). It ends
at its first write of unknown outcome, so every fault ended it. In 98301 it ran only up to the first fault. In the others it was
started again each time, and was running when each fault struck.

## What the check does not cover

[chaos.md](../docs/developing/chaos.md) has a check for each of the five promises, and lists some gaps. These are promised too, and it does not
check them:

- That a write has two copies, in different domains, *when it is acknowledged*, and that only one server writes. It sees only what
  would follow if they did not hold.
- The 60 s, except after the last fault. The 65.9 s above was reported, but was not itself a violation.
- From storage.md: replacing, forgetting and adding nodes; a power cut from which one node never returns; waiting when copies are too
  few; a lone master refusing a bad folder; and that service goes on without a leader.
- From tablets.md: when tablets split, move and merge by themselves; pushback; and that SIGTERM hands over with almost no errors.
- Dropping ranges of rows, and the commands and output formats of cli.md.
