# B456: `TernRepairsStuck` did not fire under load

## How it showed

The test of the alerts on real processes lost one storage node of three. The alert fired in an idle cluster. With writes and flushes it was only ever pending.

## Cause

The rule needed the count of files that lack a copy to be no lower than 30 minutes before, at every evaluation for 30 minutes. Merges lower that count without mending anything.
And since both spans were equal, a healthy repair fired it for a moment if its first count was incomplete. That was seen only on made-up series.

## Fix

`tern_cluster_blocked_repairs` counts the files whose copy has no node to go to or keeps failing, and the alert fires if there are any for 30 minutes. The comparison stays for repairs that hang, and looks back 15 minutes.

## Test

A scenario of `TestPrometheusAlertsInEachFaultAndNotInADrain`, and a case in `deploy/alerts_test.yml`.

## Cost

One more series.
