# B566: a drop took nothing after the masters lost revisions

## How it showed

An independent test of the write path had a master lose its last second, in which it had issued 80 tickets. The next `drop-rows` succeeded and left the rows. No release had this.

## Cause

Since B83 a drop counts as done where a higher ticket has landed, which must have happened after it began. But tickets are etcd's revisions, and had gone back.

## Fix

Each leader marks its orders with a random series, and issues only tickets above all that it has issued or accepted. A server trusts a higher ticket only from the same series. Otherwise the drop is overtaken, and its client takes a new ticket.

## Test

`sim.TestBugADropTakesNothingAfterLostRevisions` and `tables.TestALeadersTicketsRiseThoughTheRevisionGoesBack`.

## Cost

Orders have one more field. A drop that meets a later one of the same rows across a change of leader takes one more round.
