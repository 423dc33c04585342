# The check of the faster reads

A model that wrote none of them checked the changes of [840](840-stored-blocks-despite-late-rows.md) and [841](841-rows-not-cells-and-templates.md), and the skipping of cells, at 6607c20e. It found nothing wrong.

## By reading

| suspicion | why it holds |
| --- | --- |
| Skipping a column drops a block that also has a delete for the next column. | A block with a delete has no bounds on its columns, and is skipped only with its whole row. |
| A remembered gap hides a later put. | Noting a gap ends the tablet's direct appends, so every record is compared with it. A commit or a split forgets all gaps. |
| A gap that a transaction saw hides a row whose delete is not yet durable. | A view uses a gap only if it has every record that the gap's finder had. |
| With the limit on versions taken out of the filter, the merge passes too many. | That limit makes the merge rank every row that has versions or lies in two layers. The limit on a row's cells is inexact, and stays in the filter. |
| A stored block goes out with an overwritten cell. | A block that may have one goes out only if all its cells are in the answer. |
| A block of version 2 reaches an old reader. | Only files, packed runs and answers are encoded in it. The first two ask the cluster's version, and the last the request's. |

## On real processes

A table had 30,000 rows of JSON text in a file, and 811 of them overwritten with the same timestamp, first in a memtable and then in a second file.
The programs of 7329fbd1 and of today printed the same bytes for it forwards, backwards and by prefix, with all 811 new values.
The older one also exported it, and verified and restored copies of its backup that either had made.

## Not checked

The encoders of templates and dictionaries, the memtable's sorting, the client's side of kept blocks, and a cluster that is still at version 3.
