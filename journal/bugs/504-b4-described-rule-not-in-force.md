# B4: a rule was described before it was in force

## How it showed

An `AlterTable` raised a version limit from 1 to 5, and its caller hung up or the master died. `DescribeTable` showed 5. Three versions were then acknowledged, and the tablets kept one.

## Cause

The master put the new definition in etcd, where every description read it, before it told the tablets. If the call was cut short, they were told only at the next search for orphans.

## Fix

The record is put with `Altering`, which is cleared once every tablet has confirmed the definition. While it is set:

- A description first orders every tablet to take the definition, and is told to try again unless all confirm. Any node can do that, since a tablet never goes back to an earlier definition. So a description still needs no master.
- A list, and the refusal of a further change ("that family exists"), wait in the same way.
- The leading master finishes the change at once, and without holding the table's name. A table with a tablet that cannot be served can still be unprotected and dropped.

Showing the old definition meanwhile would be wrong too: some tablets already have the new one.

## Test

`TestBugDescribedRuleIsNotInForce`, `sim.TestBugAFamilyThatIsToldOfTakesWrites` and `sim.TestATableWhoseChangeIsStuckCanBeDropped`.

## Cost

One more write to etcd for each change; not measured. While a change waits for a tablet that is not served, its table cannot be described, and those who may see it cannot list tables.
The record and the call each have a new field, which older nodes ignore. An older node still describes too early, until it is upgraded.

## Second review

Eight kinds of fault were dealt at the master's steps of a change, under load, while clients described and listed the table. No family was told of before it took writes.
The death of the master is kept as `sim.TestBugAChangeIsToldOfOnlyOnceItHoldsWhereverTheMasterDies`, which fails without the fix.
