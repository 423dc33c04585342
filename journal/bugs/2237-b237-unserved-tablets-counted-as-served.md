# B237: unserved tablets counted as served

## How it showed

An independent test of the operator's tools killed a server with two holders of its log. After 70 s the status said that all tablets were served, and `TernTabletsUnserved` could not fire.

## Cause

The status counted orphans, and a tablet is none until its owner is sealed.

## Fix

The search for orphans also counts the rows whose owner is not running. Until the next search, a departed server's last report stands in. The tablets of a server that answers neither the master nor a go-between count too.

## Test

`TestTabletsWhoseLogCannotBeSealedCountAsUnserved`.

## Cost

A search that runs before a seal lists the dead server's rows once more. If only the leader misses a server, its tablets count as unserved until the leader has found a go-between.
