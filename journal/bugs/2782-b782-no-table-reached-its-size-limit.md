# B782: no table reached its size limit

## How it showed

In the promise check, seed 110001: a table with a limit of 256 KiB took 1,265 rows of 4 KiB (P101). So did one under `tern up`, with no fault. 5206ee07 refused the 92nd row. No release had this.

## Cause

For masters of cluster version 5, a server's report had a table's bytes in a map of their own, and `Holding.Bytes` was not encoded. The map was deleted with the other fields for earlier nodes,
and the tag `cbor:"-"` stayed. So the leader summed zeros. The package's tests passed reports to `Rule` without encoding them.

## Fix

`Holding.Bytes` is sent. The three other fields with that tag were read: each is meant to stay in its process.

## Test

`quota.TestBugATableIsFullByTheReportsThatReachTheLeader` encodes the report, and fails without the fix.

## Cost

None.
