# Tests that failed by chance

A whole run of CI failed on one test of 4,831, on code that had passed it an hour before. Each failure below was repeated until it had a rate and a cause.

| test | rate | cause | change |
| --- | --- | --- | --- |
| `TestOtherWritersAndAllReadersCarryOnWhileATabletIsPushedBack` | 2 of 120 | The test took one status without throttled tablets to mean that merging had caught up. If its writes reach the wall before any throttle is made, the first merge ends the pushback, and the flush that waited for that merge brings it back. A write at the wall is refused at once, as it was at 5206ee07. The cause is by reading: both failures came within 100 ms of the limit being lifted. | The test also waits until no merge is due. Its last write must still succeed at the first try. 0 of 800. |

A whole run beside much other work, at a load of 500 to 850 on 32 cores, had 26 failures before it was stopped.

- Two were a data race ([B1030](bugs/3030-b1030-gets-raced-on-their-shared-block.md)), and one was a test that race builds left out.
- One was a mutant that no longer compiled. Mended, it **escaped**: gets had moved to a shared call with a confirmation of its own, so the test of fencing no longer reached that of scans.
  The test now asks for a range too, and each path has a mutant. A fast path takes the tests of the plain path with it, and only the mutant showed that.
- `TestBugOldMembersUseATermAgainAndClaimLater` had both of its sound members report that they were stuck. It then passed 32 times of 32. The cause was not found.
- The other 21 were tests of real processes or of etcd. Most came within about six minutes, in which the disk was overloaded too. Of five that were read, four were timeouts, and one a bridge whose output lacked an expected message.

In a later run, while all cores were compiling, `TestBugAnImportFallsBetweenThePutsAroundItWhateverItsClock` once had an import's cell older than a put that had ended 2 ms before the import began.
It then passed 240 times of 240. The cause was not found. We guess that the node which told the time was a millisecond or two behind the one that stamped the put. The test is unchanged.
