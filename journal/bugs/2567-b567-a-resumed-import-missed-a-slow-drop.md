# B567: a resumed import missed a slow drop

## How it showed

An independent test of the write path paused a drop while another landed and an import began. The first then took the imported rows, and `import --resume` succeeded without them.

## Cause

The import's mark was the table's highest ticket, which a drop with a lower one does not change. Before B83 that took two tablets.

## Fix

Each tablet's row counts its drops, in the commit that makes them. Splits and merges keep the table's sum, which is now part of the mark.

## Test

`sim.TestBugAnImportsMarkMissesASlowDrop`, with one tablet and with two.

## Cost

A catalog row has one more field, from cluster version 6. Until a cluster has that version, the case of two tablets remains.
