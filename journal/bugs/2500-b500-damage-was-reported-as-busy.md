# B500: damage under an update was reported as busy

## How it showed

A review of the design found it by reading. An increment of a row whose file had no sound copy was retried for its whole minute.

## Cause

Three places turned every failure to read a row into `errs.Busy`.

## Fix

They share `Row.Unreadable`, which makes damage an `errs.Precondition`. To pass `errs.Corrupt` on would be wrong: that is no refusal, so the caller would hear that the change may have been made. The catalog's own rows stay busy, since nodes must wait for their repair.

## Test

`sim.TestAChangeThatMustReadADamagedRowIsRefusedAtOnce`.

## Cost

A bridge whose write must read such a row exits with the reason, where it waited for ever. Its messages stay with the broker.
