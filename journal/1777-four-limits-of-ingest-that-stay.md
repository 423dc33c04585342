# Four limits of the bridges and exports that stay

## Problem

A review listed four stated limits as having a fix left. Each still holds, by reading. No fix was built for any of them, and this entry says why.

## Options

| limit | the fix | why it was not built |
| --- | --- | --- |
| A backup has Kafka's offsets but not the dead letters before them. | Back both tables up together. | A backup of two tables is a new stored format, for copies too. The letters may be in any table, which the cluster does not know. A round writes its letters before its offsets, so a backup of the letters after the readings has them all, and the manual says to take it. |
| Any token that may write a table may write its bridges' offsets and trails. | A right for bridges alone. | It is a new right, and every running bridge's token would lose what it needs. Such a token can already delete or overwrite each row that it could make a bridge skip or repeat. |
| Two MQTT sessions run if only the messages' values make their keys equal, as `acme#{device}` and `{owner}#{device}` do (B721). | Refuse all overlapping topics in a family, unless a new flag allows it. | Each second index would stop at the upgrade. An exact check would have each bridge compute the other session's key for each message. The record lacks the names of levels and the flags for times that this needs. |
| A CSV export that is cut at a line's end looks whole (B352). | A closing count. | DuckDB, pandas and 0.2.0 would read it as a row. An import could not demand it either, unless the header changed too. An export to a file gets its name only when it is whole, and Parquet has an end. |

## Choice

They stay as the manual states them. The exact check of sessions is the one that could be built with no cost to sound set-ups.

## Wrong guesses

That an empty last line could be an export's end mark for free. Python's `csv` yields it as an empty row, and nothing would tell an earlier version's whole export from a cut one.
