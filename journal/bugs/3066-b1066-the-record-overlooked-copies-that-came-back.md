# B1066: the record of drops overlooked backups that were copied back in

## How it showed

It was left by the fix of B1001. After `tern backup copy-in`, dropped rows were back with no word of it, and `tern table drops` did not name the new table.

## Cause

That table is restored from a backup of a draft, so its origin was the draft's name.

## Fix

The draft is made with the name of the copy's table as its origin, and all that is made from it inherits that. So a draft that was given up is named too. Only an admin of that name may give it.
The command lists the later drops, as a restore does.

## Test

`e2e.TestADeviceIsErasedFromTheCommandLine`.

## Cost

The link is by name, since a copy does not say which cluster it is from. So a copy of another cluster's table is linked to a table of the same name here.
A copy of a restored table that has since been dropped, with all its backups, has no link to the first table.
