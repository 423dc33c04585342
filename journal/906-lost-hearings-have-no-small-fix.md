# Lost hearings have no small fix

## Problem

[B175](bugs/675-b175-a-cell-returns-with-lost-revisions.md). Two executions leave the next leader the same records. In one, a server was heard, a cell expired, and the masters lost those records.
In the other, the server was paused, stamped a cell with the same timestamp, and died. The first cell must stay away, and the second must be kept. So the fix must act before a cell is hidden.

## Options

All are only reasoned.

- **Record no silence after the masters restart.** That deletes the second cell early.
- **Hold reads until the cells in doubt are due,** as for B170. Any restart of all masters looks like such a loss, so reads would wait for up to an age limit after it.
- **Send the hearing to the storage nodes,** with each append or reading of clocks. That only narrows the bug: they may restart, or be cut off from the leader as they are from etcd.
- **Expire only by a hearing that cannot be lost silently.** The record gets a second `Heard`: that of the latest record which storage nodes in half of the failure domains have seen. `Cutoff` holds at that one.
  Storage nodes tell their revision with their clocks. A new leader starts from the surviving record's first `Heard`, and with no leader the servers' roll call must ask the storage nodes too.
  Limits of under about 6 s are then late with no fault, and expiry stops while half of the domains miss etcd. So P35 changes.
  The bug's test requires that the cell expires during the lost revisions, and would have to be replaced.

## Choice

Only the last ends the bug. It changes a promise, so it is not built yet, and B175 stays open. The bug errs on the side of keeping data.

## Wrong guesses

That it is enough to excuse the silence afterwards. Expiry is held at the surviving hearing until the server is fenced, so the cell can return before that is decided.
