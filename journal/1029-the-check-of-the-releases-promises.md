# The promise check of release 0.1.0

[Sections 28 and 29 of the runs](../test/promises/runs.md#28-before-the-release) have each run's faults and waits.

## Verdicts

| commit | seed | broken |
| --- | --- | --- |
| 48608469 | 522001, 520008 | none |
| 48608469 | 520006 | P40 |
| a497ce5e | 522002 | P40 |
| a497ce5e | 522003 | P21, P40 |
| e9060520 | 522004 | P40 |
| 82854dda | 520008 | none |
| a2741012 | 523001, twice at once on the same cores by mistake, and stopped | no verdict; P21 and P44 until then |
| a2741012 | 523001 | P40, P41 |
| a2741012 | 523002 | P21, P40 |
| a2741012 | 523003 | P21, P40 |
| a2741012 | 523004 | P21, P40 |
| a2741012 | 523005 | P21, P40, P87 |
| a2741012 | 523006 | none |

No run with a verdict lost a write or gave a wrong answer. The mistake left time only for four runs at once on six cores each, which is too few, and nine faults were not dealt.
The stalls at a2741012, of up to 25.6 s, and its breaches of P21 and P87, were not followed to their causes, and have no new test.

## The last fixes

- **B193.** With the seed that showed it, a silent relay cost the other servers' batches at most 0.82 s, at both commits. It had cost 2.74 s.
- **B194.** With the seed that showed it, P93 held. That bug depended on timing, so one run is weak evidence.
- **Vouching.** In 522001 no cell expired early or late, or returned. The check cannot pause a machine with its uptime, so B188 and B189 themselves rest on the simulation.

## What was added

- **Bridges (P85).** Two MQTT bridges take the same messages, and are killed all through the faults. The table is judged once, at the end.
  Since 7b173561 both write every message, so one would hide the other's loss. `TestMQTTLosesNothingThroughFaults` has a lone bridge, and `TestKafkaLosesNothingThroughFaults` has Kafka.
- **A table's size limit (P101).** A small table is filled, read and emptied without end.
- **A roll from cluster version 4.** The check took any journal before the roll's end for a breach. It now does so only if there was none before the roll, which changes nothing from version 3.
- P102 to P104, on installing, which `test/install` checks.

A token's rate (P100) is in no run, and so is unchecked under real faults. `TestEveryAPICountsAgainstATokensRate` checks it without them.

## The stalls before the release (B104)

There were 14, all on crowded cores. Where a server logged it, the pressure on cores was 57 to 74%. **No stall's cause is proven.**

| stalls | what the servers logged |
| --- | --- |
| 9 | No slow request. |
| 3 | Writes that spent 0.4 to 0.9 s in `order` or `row lock`, and at most 0.15 s on the log. |
| 2 | Long reads: 0.6 s in `scan`, or 1.1 s in `send`. |

Runs 520006 and 522003 were separate clusters on separate cores, and began a stall within 0.12 s of each other. That points to the machine.

For a conditional write or a read-modify-write, `row lock` includes the wait for the row's order, which `tabletgroup.Group.Update` does not log apart. So the log cannot tell those two waits from each other.

When P21 broke in 522003, 418 of the checker's goroutines were waiting for a core. The three calls that were printed were of Go's HTTP client and of gRPC's.
