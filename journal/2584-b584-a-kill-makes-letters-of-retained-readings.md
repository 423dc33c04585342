# B584: a kill in a first subscription makes letters of retained readings

## How it showed

An independent test of the gateways' fixes killed a bridge in its first subscription. Of 100,000 retained readings, 83,616 became letters that a plain replay refuses.

## Cause

The bridge cannot tell them from readings that it wrote and a user deleted: see B478.

## Fix

None has been tried.

## Test

None yet.

## Cost

None.
