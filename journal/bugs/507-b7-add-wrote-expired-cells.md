# B7: `tern add` wrote cells that had already expired

## How it showed

`tern add usage truck-7 bytes:sent=1400`, on a family `bytes=sum:age=90d`, printed "Added to 1 cell.", and no read ever showed it.

## Cause

Its timestamp is 0 by default, which is in 1970.

## Fix

Without `--timestamp`, `add` refuses a family whose rule counts age. With one, `add` and `put` refuse a cell that has already expired by the command's clock.
The default stays 0, so that sums made by earlier versions go on in the same cell.

## Test

`add-born-expired.sh` and `TestCommandsRefuseCellsThatHaveAlreadyExpired`.

## Cost

`add`, and `put` with a timestamp, make one more call, for the table's rules.

## Second review

Tried: an empty `--timestamp`, a chosen 0, a rule with `or`, and a `put` to two families of which one had expired. Each was refused, and nothing was written.

It held against an empty `--timestamp`, and `add` and `put` still work with a token that may only write. The same fault in `tern import` is in B6.
