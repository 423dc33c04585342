# What was weakened since 0.1.0

## Problem

A review listed the promises and tests that say or require less than at 0.1.0 (57eaad95). Each is to be restored, unless that undoes a fix.

## Options

To put back a promise's words is easy, and worthless if the program never kept them. So each was compared with 0.1.0's manual and program, and with the fix that changed it. "Run" marks what was run for this entry. The rest is from reading.

### Promises whose list lagged behind 0.1.0's own manual

Nothing got worse for users. [B496](bugs/2496-b496-documents-disagreed.md) made the list agree with the manual.

| promise | at 0.1.0 | to restore the words would |
| --- | --- | --- |
| P66: a gateway's write waits 30 s | `limits.md`, line 29: "A gateway's writes wait … for up to 30 s each instead". | refuse writes after 0.8 s, and stock clients do not repeat every refused write. |
| P57: `--accept-loss` may revoke the tokens | `masters.md`, line 100: "Tokens are revoked if the records are old …". | revive a revoked token, against P70. |
| P97: `--daily`, pins, versioning and a stopped copy keep a row longer | `offsite.md`, lines 109 to 113, name all four. | delete what the user asked to keep. |
| P85: a fetch of 64 MiB | `fetchBytes` was 4 MiB, and still is. It counts compressed bytes, and nothing bounded the rest: 4 MiB took 1.5 GiB (B267). 64 MiB is the new bound on that. | undo B267. **The manual has the 4 MiB again,** beside the 64. |

### Promises that 0.1.0 did not keep

| promise | evidence | why it stays |
| --- | --- | --- |
| P79: a renamed host needs `--name` (B591) | Run, in a namespace whose host was renamed: 0.1.0 and today's program refuse the folder with the same words. The promise check gives every node a name, so it never saw this. | The small fix, to take the name from the folder, was made once, lost a write, and was undone (B279). An empty folder has only its name to show that it is not new. **The refusal now names `--name`.** It stays an open bug. |
| P79: two nodes that swap hosts without `--domain` start within 15 s | At 0.1.0 neither started at all (B279, B432). | To wait for ever would hide two domains on one machine behind a node that never starts. |
| P35: late by two round trips on a slow link | 0.1.0 let such cells expire *early*: 49 cases of `clustertime.TestBugSlowPollsHidePartOfAPause` and its twin (B373). | A slow answer looks like a pause, so the choice is early or late ([1142](1142-four-arguments-that-nothing-can-be-done.md)). |
| P35: beyond 64 delays, the shorter half become one | That fix left 339 steps after six hours, in a record of bounded size that every read walks (B389). | To merge them in any other direction revives cells. P35 also lost an exception: the lack of a leader. |

### Waits that ended a loss

| what | evidence | why it stays |
| --- | --- | --- |
| P10 and P77: three nodes wait for `tern forget-disk` after a power cut that takes a disk (B527) | Without the wait, `sim.TestBugALogOfTwoCopiesLosesAWriteThatNoWitnessNoted` served an old value (B330, B460). | The disks in sight are the same with the lost write and without it. B527 stays open, with its expected failure. |
| Tests play that person | The simulation's person (`giveUpDisksOf`) acts only if the status says that a recovery waits for that node, and the records show an open segment that may lack a witness on its earlier disk. The promise check's (`giveUpAwaitedDisks`) acts only for a disk that it destroyed, which the status says may have had one of two copies. | Any other wait still fails the test, and every row is still required. |
| Three cases left `TestALogThatLeftANodeOutRecoversWithoutAPerson` | Two leave the same disks as B330's loss. The third rested the masters' majority on a node that was down before they stopped, a wait that 0.1.0's promises list already. | They are `…RecoversOnceALostDiskIsGivenUp` and `…RecoversOnceTheMastersHaveTheirVotes`, which require the wait, its explanation and the row (B526). |
| `TestNoWriteWaitsForANodeThatIsKnownToBeDown` allows 3/2 where there is a witness | Run with 5/4: all four cases of three zones fail, at 1.79 s against 1.31 to 1.33 s, or 1.34 to 1.36 times. The four of three nodes pass, and keep 5/4. | The difference is the witness's sync, which is B330's fix. The test now also requires a note for each write. |

### Other tests

| what | why it stays |
| --- | --- |
| The oracle of expiry excuses a client's cell while a move of the time is put off (B494) | The old oracle was wrong: it took each move as made within 40 s, and a failover puts it off. The excuse ends with that wait, is at most the clocks' error, and covers no early or returning cell. It has been read twice (B520, B570), and a planted move that came 10 s late was caught. One of 5 s was not. |
| `TestBugTheRaceDetectorRunsFewerTrials` is deleted | It was an expected failure that compared two constants, and ran nothing. `ci.TestEveryTestRunsInFullWithoutTheRaceDetector` fails if any test lacks a run at full size. The rest of B105 is still a known issue: full size under the detector would take about 56,000 CPU-seconds. |

## Choice

No limit of a test could be restored without undoing a fix. The manual's 4 MiB is back, and B591's refusal gives the right advice. What users really lost since 0.1.0 is B527's wait, a third more time for a write while a zone is down, and some promptness of expiry on slow links. Each ended a loss of data.

## Wrong guesses

That P79 had regressed. Only its wording had changed.
