# The tablet group is five packages

## Problem

`tabletgroup` had 5,754 lines, and 155 methods on one struct. Any of them could touch any field, so nothing showed which state the commit lock guards.

## Options

- **More files in one package.** That hides nothing.
- **A generic maintenance type over the group's own tablet type.** Every signature would carry a type parameter, for one user.
- **Packages that own their state,** with a tablet's stored state in the lowest that needs it.

## Choice

The last, with no change of behaviour.

| package | owns | needs of the group |
| --- | --- | --- |
| `rowlock` | the table of row locks and their reservations, under a mutex of its own | nothing |
| `admission` | bytes in flight, the memtables' limit, claims on disk space | nothing |
| `maintenance` | a tablet's row and change lock; packing, flushes, compactions, tiering, throttles, the log's expiry | `Group`: five methods |
| `recovery` | the saving of a replay | the same, and `Serve` |

Row locks no longer share the commit lock. That is safe because a plain write still looks at them under the commit lock, and a transaction still takes its snapshot there.
So a transaction that locks a row just after that look sees the write.

## Wrong guesses

Three operations were expected to be enough for maintenance: lock, revise and publish. The first two belong to the tablet. But maintenance also lists tablets, asks how far the log is flushed, and reports failures.

## Not done

The types are still `Lane` and `held`, and `gate`, `careful` and `merging` keep their names. Too much other work passed through them to rename them at the same time.

## Tests

None was deleted or renamed. Those of `txn_test.go` moved to `rowlock`, and call `Table.Lock`. `TestBugAReportShowsATabletAtTheWallAndNoneThrottled` moved to `maintenance`, and asks `Manager.AddTablets`, from which reports get that count.
