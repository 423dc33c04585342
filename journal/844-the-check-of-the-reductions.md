# The check of the reductions

A second reading of `model/reduce`, `tabletserver/reduce.go`, `client/scatter.go`, `memtable/last.go`, `block/field.go` and the tails of packed runs. It found no fault.

| suspicion | why it holds |
| --- | --- |
| A block whose values were decoded only in part is later read by the merge or a filter | A filter that reads values loads them all first. The merge only copies them, and blocks with deletes are decoded whole. Reductions scan one range at a time, so no block is handed on. |
| A reply leaves the whole range to do, which the client takes for corruption | A fold takes at least one row, and a dead late row moves the end of the range. |
| Nested prefixes use the snapshots that were opened ahead out of order | The same test opens them and moves on to them. |
| A limit on versions or cells, which the merge now applies, counts wrongly under a series' own bounds | Those come after the user's filter, and leave the newer versions in. |
| The short runs around a late row lack a cell, now that one entry can stand for several | They are cut between rows. |

The tablet's model test now also asks for late rows and cuts, among deletes, drops, splits, eras and packed runs, and compares the scan from each late row with the model. It passed.
