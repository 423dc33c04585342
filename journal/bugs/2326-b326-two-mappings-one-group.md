# B326: Two Kafka bridges with different mappings each wrote half

## How it showed

An independent test of the connectors wrote one topic to one table under two keys. Each bridge wrote about half of the messages, and nothing said why.

## Cause

The default group's name depends only on the cluster and the table.

## Fix

A new member of a default group exits if a running one reads its topic by another mapping, or if the offsets are those of another mapping with other dead letters. A mapping that is only mended keeps the group. Hashing the mapping into the name would have read the topic again after each such change.

At first a bridge said that it ran before it had joined, so the one that was started earlier could be the one to exit. It now joins first.

## Test

`ingest.TestBugBridgesWithOtherMappingsShareNoDefaultGroup`.

## Cost

To change the key of several bridges, stop them all or name the group. The client ID has a digest in it, which matters to a quota that names it.
