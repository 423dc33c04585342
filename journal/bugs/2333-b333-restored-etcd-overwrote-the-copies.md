# B333: A restored outside etcd overwrote the saved records

## How it showed

An independent test of the operator's tools restored an outside etcd by the manual. The storage nodes refused it, but a recovery then lacked the later tables.

## Cause

The restore ended each saver's watch. It listed the old records and saved them before its node had checked them.

## Fix

A listing is used only after a later check has found that the records hold all that the node has seen.

## Test

`snapshot.TestBugRecordsThatHaveGoneBackAreSaved`.

## Cost

Three small reads for each listing.
