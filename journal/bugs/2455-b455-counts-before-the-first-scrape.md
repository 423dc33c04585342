# B455: alerts missed what was counted before the first scrape

## How it showed

The test of the alerts on real processes killed three servers with the leading master, and `TernServersDying` stayed quiet. So did `TernIngestSetsAside` when a new bridge met a bad message before it was first scraped.

## Cause

As in [B449](2449-b449-first-errors-were-missed.md), the series began above zero. Only the leader had `tern_master_fences_total`, and it fences as soon as it leads.

## Fix

Every master has that counter from its start, and keeps it from term to term. No program can publish a zero before its first scrape, so in the first hour of a process `TernIngestSetsAside` and `TernDiskFailing` take its whole count.

## Test

Two scenarios of `TestPrometheusAlertsInEachFaultAndNotInADrain`. `deploy/alerts_test.yml` has the case of the disk.

## Cost

`TernServersDying` can still miss the fences that a master makes between its own start and its first scrape.
