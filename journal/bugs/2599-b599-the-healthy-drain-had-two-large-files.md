# B599: The healthy drain of the test of alerts had two large files

## How it showed

`e2e.TestPrometheusAlertsInEachFaultAndNotInADrain` failed in one of three full runs of CI: `TernRepairsStuck` fired in the healthy drain.

## Cause

The test's. It shortens the rule's 30 minutes to 40 s, and slows repairs to 256 KiB a second. Its table had been compacted into two files, of 12 and 8 MB.
So the count of repairs stood still for 45 or 55 s, which is what the rule is there to report. The test passed only if a scrape happened to meet the higher count of the drain's first seconds.
At the default rate, a file of 1 GiB takes 16 s. The rule does fire if `--repair-rate` is so low that no file is copied in 30 minutes.

## Fix

The drain moves 32 tables of 500 KB, all to one node, so it takes at least 57 s and the count falls every few seconds. Log segments have 1 MiB: with one of 10 MB a first attempt took 120 s.
The rules and their durations are the same.

## Test

The scenario now also requires that repairs were under way for longer than the rule waits, which was left to chance. It passed 12 runs at once on six crowded cores.
It fails if the rule is made to fire on any long repair.

## Cost

The scenario takes about half a minute longer.
