# B1210: the tables of a large founding do not fit into its record

## How it showed

The [review of the stored formats](../1731-writers-and-their-readers-limits.md) found it by reading. It was not run on a cluster.

## Cause

A founding stores the new ID of each table in one record, and etcd takes 1,400 KiB. As JSON that is about 80,000 tables, or 60,000 if the old masters had been recovered. A cluster may have over 100,000, and its points were confirmed.

## Fix

Over 1,000 IDs are packed as differences. The tables are made in the order of their old IDs, so that the new ones rise too. 250,000 then take 1 MB.

## Test

`registry.TestBugTheTablesOfALargeFoundingDoNotFitIntoItsRecord`.

## Cost

The record has a second form.
