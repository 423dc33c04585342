# The check of the deputy

The fix of [B193](bugs/693-b193-a-silent-relay-in-a-large-cluster.md), checked by someone who wrote none of it.

## A slow relay caused a storm of questions

The simulation had 12 servers that count as a large cluster, and 150 writers with a batch a second each. The relay's messages were delayed for 3 s, or it was frozen.
With 40 writers and links of no limit, none ever turned to an owner. So the deputy was held to one question every 3 ms, as a stand-in for a full link. That figure is chosen, not measured.

Each cell has the questions that writers put to owners themselves, the nodes' greetings on new connections, and the worst batch. Each is one run.

| | before that fix | with it | now |
| --- | --- | --- | --- |
| 400 ms slow | 0; 196; 3.3 s | **601; 3,008;** 7.4 s | 0; 220; 3.1 s |
| 600 ms slow | 0; 256; 3.9 s | **572; 4,204;** 7.6 s | 0; 342; 4.0 s |
| the same, and it owns a row of each batch | 0; 277; 5.8 s | **683; 4,247;** 7.9 s | 0; 286; 5.0 s |
| frozen for 1.2 s | 0; 65; 2.5 s | 0; **1,304;** 3.9 s | 0; 164; 1.8 s |
| frozen for 3 s | 11; **4,703;** 12.8 s | 66; **4,558;** 6.8 s | 0; 187; 7.8 s |
| the same, and it owns a row | 12; **4,632;** 11.1 s | **944; 6,282;** 7.5 s | 0; 167; 7.5 s |

No write failed or went direct. But the middle column is how the collapses of [943](943-two-thousand-writers-and-one-slow-machine.md) kept themselves going. There were two causes, which were measured only together.

1. **Writers broke off calls that the relay would have answered.** A call now runs on while the deputy is asked. It is left only if the answer lets some write go on.
   The deputy is not asked if each write also waits for an owner that it cannot reach, such as the relay itself. `sim.TestInALargeClusterASlowRelayMayStillAnswerWhatItsDeputyCannot` fails without that.
2. **The deputy made a call for every share at once,** and lost the connection of each that took over 120 ms. That is older than the fix. It now has eight under way to an owner, and lets them end: `relay.TestACrowdsQuestionsCostASlowOwnerFewConnections`.

A deputy that is swamped or silent still costs seconds. That rest of B193 has an expected failure, for the silent one. One question for many shares would be the cure for the swamped one, and needs a new call.
**No run had thousands of writers.**

## What held

Nothing is applied twice or over a later write. Only the owner's refusal lets a share be sent again, whoever brings it: `sim.TestInALargeClusterAWriteThatLeavesASilentRelayUndoesNoLaterOne`.

By reading, a relay that is only 100 ms slow can be missing from the deputy's second answer, if its reading was 450 to 500 ms old at the first. The writer then uses the deputy for a second. That was left.

## A refusal is no failure

A relay's refusal of a token over its limit made the writer fetch readings and turn to the deputy ([987](987-the-check-of-carried-logs-and-quotas.md)). It now keeps the relay: `client.TestARelayThatRefusesATokenOverItsLimitHasNotFailed`.

## Tests that were changed between 8f239e57 and 0b853633

| | verdict |
| --- | --- |
| The tally of `relays_test.go` counts calls, not messages. | As strict: the halving went, and the bounds stayed. |
| `holdReceipts` cuts at the owner's second message. | As strict: the share is applied and unreported, as before. The tests of carrying cover the first message. |
| Two tests of large clusters delay deliveries, and cut no link. | As strict about direct writes. They no longer cover an owner that is cut off. |
| The client's tests of drops and queues | Only names changed. |
| `TestTheModelAgreesWithMeasuredRuns` | **Looser.** It accepted 29%, and now does not ([1022](1022-short-runs-overstate-an-idle-server.md)). It still compares no calls or syncs; the model's syncs are up to 42% too low. |
