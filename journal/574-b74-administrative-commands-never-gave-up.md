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

**What is left** is `compact` while every disk hangs: it was still waiting after five minutes, where the seven others gave up after one (`sim.TestBugACompactionThatHangsCountsAsProgress`, an expected failure).
The master counts an order to compact as progress for every 10 s that it runs, and each attempt takes longer than that to fail. No fix was tried. The server would have to report
how far a compaction has got, also one that writes nothing. A mistake there would end sound compactions, while this bug only makes a person wait. `--timeout` bounds the call.
