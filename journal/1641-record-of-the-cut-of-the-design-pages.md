# The cut of the design, format and developer pages

This followed [1640](1640-what-a-users-manual-leaves-out.md), by the same rule. The whole of `docs/` went from 85,792 words to about 66,000 by `wc -w`, where the goal was 60,000.
That count includes some 6,000 bars and dashes of tables. Turning tables into lists would have met the goal and saved no reading, so we did not.

| page | before | after | what went |
| --- | --- | --- | --- |
| `workload.md` | 7,758 | 3,350 | Flags that `--help` has, keys whose names explain them, and the steps of the small benchmarks. The fleet's data and traffic are whole. |
| `protocol.md` | 3,584 | 2,050 | Each call's options and the clients' timers. The messages are not stored, and their declarations are the reference. |
| `guarantees.md` | 3,926 | 3,250 | Mechanisms that stood among the promises, and cases that the operating pages list. |
| `architecture.md` | 2,878 | 2,300 | Two diagrams that repeated their lists, and the second table of packages. |
| `log.md`, `store.md` | 3,622 | 2,800 | Timers and retries, and a second list of etcd's keys. No layout changed. |
| `compaction.md`, `relays.md` | 2,498 | 1,750 | Thresholds. The relays' tests are now in `test/sim/README.md`. |

The largest pages that were not cut are `promises.md` and the stored formats, which together have about 19,000 words. Nearly all of that is promises and layouts, so it stays.

## Words with two meanings

| word | was also | that is now |
| --- | --- | --- |
| witness | a node that calls a silent one | observer |
| stamp, anchor | the mark in the masters' records | checkpoint. The stored keys keep `stamp`. |
| tiered | the other policy of compaction | size tiers |
| vouch | a server's word on its clock | said in full |

The code still has the old words.

## What was untrue

- `archive.md` gave the format as 1. It is 2.
- `registry.md` lacked a token's `background`, and `protocol.md` the call `top`.
- `protocol.md` spoke of a *life* and `sorted-file.md` of *gists*, which their own grammars call the boot ID and stats.
- `guarantees.md` said that every promise is checked in every run. That holds for the five, and `promises.md` lists several that nothing checks on real processes.
