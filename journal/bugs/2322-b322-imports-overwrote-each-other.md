# B322: Imports that ran side by side overwrote each other

## How it showed

An independent test of clients and connectors found it. Two files without times each had 200,000 readings for one key. Both imports succeeded, and over a quarter of the cells were missing.

## Cause

Each repeat of a cell is a microsecond later than the last, counted from the import's start. So the two used the same timestamps, as do any two that begin in one millisecond.

## Fix

An import of a named input reserves its timestamps with the leading master, in spans that double, and saves each span before it uses it. Alone, it gets the same timestamps as before.

| other way | why not |
| --- | --- |
| Let the servers stamp the cells | A write that is sent again would make a second version. |
| Read the cells back | The other import may overwrite them afterwards. |
| A microsecond of each millisecond for each import | A million repeats would reach 17 minutes into the future. |

## Test

`transfer.TestBugImportsThatBeginTogetherOverwriteNothingOfEachOther`.

## Cost

The new call `reserve-timestamps`, made at least once by such an import. The master keeps the last 4,096 spans in memory, so imports can still meet across a change of leader. Streams from `-` reserve nothing: each wants all the time that passes, so two would push each other ever further ahead.
