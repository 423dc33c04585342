# B74: administrative commands waited for ever

## How it showed

With no server running, `backup create`, `flush`, `table alter`, `drop` and `drop-rows` were still waiting after 130 s, and had printed nothing. Every `--help` promises a minute without progress.

## Cause

A client waits for as long as the master answers its probes, and the master retries until its caller hangs up.

## Fix

The master ends a call that has no deadline after a minute without progress (`lead.Patiently`), by the same path as when its caller hangs up. Progress is a tablet that has carried out its order,
a batch of rows in the catalog, or a compaction that is running. The error has the last failure, says whether the change may be incomplete, and is of a kind that clients do not retry. `tern check` is left alone.

## Test

`admin-commands-never-give-up.sh` and `TestACallEndsOnlyAfterAMinuteWithoutProgressOrAtItsDeadline`.

## Cost

A call without a deadline now fails if a recovery, one file of a flush, or another change to its table takes over a minute. `--timeout` waits longer.

## Second review

`admin-commands-never-give-up.sh` fails on 7b6468c. The fix caused a new bug: a server answered the order to flush only when all its tablets were done, so a healthy backup whose flush took over a minute was ended.
A server now answers with what it has done once 15 s have passed, and is ordered the rest again (`TestABackupOutlastsAFlushOfMinutes`, which failed without that).

With every server paused, `split`, `merge`, `move`, `compact`, `flush`, `create`, `alter`, `drop`, `backup delete`, `tablets` and `export` each gave up after 60 to 64 s. It held.

A flush or a backup that waited over a minute for the merging of a tablet with too many files was also ended, though the merging got on (`TestBugABackupDoesNotOutlastTheMergingThatItWaitsFor`).
The server's reply now says `Advancing` if its merges have written anything since the last such order, unless that tablet's last merge failed. So merges that fail again and again, or hang,
are no progress (`TestABackupGivesUpOnMergesThatKeepFailing`).

The last of these changes was only read, and its test was run again. Nothing was found.

A further reviewer ran `compact`, `flush`, `backup create`, `drop-rows`, `split`, `merge`, `move` and `drop` in the simulation, each under 14 faults. Among those were lost and late calls, a lost file,
two storage nodes off or paused, no catalog, servers that kept crashing, and full disks. All but one ended by themselves.

## A compaction whose attempts all fail

**How it showed.** `compact` was still waiting after five minutes while every disk hung, where the seven others gave up after one.

**Cause.** The master counts an order to compact as progress for every 10 s that it runs, and each attempt took 15 s to fail.

**Fix.** The master also gives up once three or more such attempts in a row have failed with no tablet done, and a minute has passed since the first of them failed (`lead.Attempts`). It never ends an attempt that is running for this reason.

**Test.** `sim.TestBugACompactionThatHangsCountsAsProgress` failed before, and passed 75 of 75 times. The call now ends after 75 s. `TestACallEndsOnlyAfterAMinuteWithoutProgressOrAtItsDeadline` has four more cases.
In the simulation, a compaction of over four minutes whose server was killed twice succeeded 10 of 10 times. The call gave up within 75 s when reads or writes of files were lost or late,
and when all storage nodes were paused or their disks hung in the middle of the compaction.

**Cost.** A sound compaction without a deadline now fails if three long attempts in a row are spoiled, as by three crashes of its server. It can be run again.
The master still trusts an attempt that is running. It waited on when a test blocked the server's own calls so that no deadline could end them. None of the faults above did that.

**Second review.** In the simulation, one run each, compactions of 9 to 44 minutes succeeded beside moves of their tablet, beside splits, and behind slow merging.

One fault was found and fixed. An attempt could spend over 10 s flushing busy tablets, and then be refused for a later tablet that waited for merging. It counted as failed though the server said that the merging got on,
and the call gave up after two minutes. Such an answer now counts as a success of the series. `sim.TestACompactionOutlastsTheMergingThatItWaitsFor` failed 3 of 3 times before, and passed 50 of 50 after.
It watches the call for four minutes, and not to its end.

**Review of that change.** No server was made to say `Advancing` without end. In the simulation, one run each, a tablet with too many files was compacted while another table was written and flushed.
The call succeeded after 9 minutes. It gave up after 83 s when the server's writes of files were lost, and when every disk hung. The change's own test passed 20 of 20 times, and once, in 138 s, with `-race -all-scenarios`.

An older fault showed, and has since been fixed (B128). If the tablet itself is written and flushed so often that one background merge follows another, the order to compact never gets to reserve it (`reserveAll`).
The master counts the running attempt as progress, so a call without a deadline was still waiting after 25 minutes, with or without this change. Merging was limited to 16 KiB/s.
