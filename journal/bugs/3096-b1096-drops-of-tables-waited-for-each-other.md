# B1096: drops of tables waited for each other

## How it showed

`TestIntegration_Admin` of Google's Go suite has 2 s for all its steps, and twice ran out of them in a whole run of CI. Each time it failed at a later step, which was only the first to notice.
With a clock on each step, and on crowded cores, one `DeleteTable` took more than all the others together. Eight tests run at once, and each deletes its tables.

## Cause

A table's rows leave the catalog by a drop of rows, after which the catalog's tablet rests for nine times as long as it stood still. The master sent these drops one at a time, so that none is overtaken for ever.
The eighth in the queue so waited for eight rests.

## Fix

Whoever has the turn takes along all the ranges that wait. If that fails, or takes 3 s, each goes by itself.

## Test

`tables.TestBugDropsOfTablesWaitForEachOther`, and `sim.TestBugTablesThatAreDroppedTogetherWaitForOneRestEach`, in which 32 drops took 6.8 to 7.1 s and take 3.7 to 4.0. In four pairs of runs on crowded cores, the suite's `DeleteTable` took 2.9, 4.8, 5.6 and 4.5 s before, and 1.9, 1.7, 2.0 and 1.7 after.
On quieter cores the whole test took 1.2 to 2.3 s before, and 1.0 to 1.7 after, which is still near its limit. Alone it takes 0.45 to 0.96 s, and the suite meets three times as many splits and moves.
So `test/compat/run` now runs the suite one test at a time, and again side by side without the three tests that have 2 s.

## Cost

While a part of the catalog is stuck, the drop of a table in another part can wait for 6 s, and not 3.
