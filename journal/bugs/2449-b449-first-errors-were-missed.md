# B449: rates missed the first errors of each kind

## How it showed

The check of the dashboard found it (K67). The panel of errors stayed flat after the first error of a kind.

## Cause

A labelled counter got its series with its first increment. Prometheus sees only how a series rises, so all errors before the next scrape were lost.

## Fix

Each method publishes a zero for each of its errors as it is registered: native calls, the Bigtable gateway and the HTTP API. The check of the dashboard no longer has to provoke an error.

## Test

`TestBugAnErrorCounterFirstAppearsAtOne`.

## Cost

An idle table server has 1159 series, of which 880 are these zeros. Histograms still appear with the first call of their method, since each has 21 series. Those of `write` and `read`, which the alerts use, appear when the leader first looks at the server.
