# B49: labels, saved records and certificates could go back after a power cut

## How it showed

By reading. No run has shown it.

## Cause

`atomicfile.Write` synced the new file and renamed it, but did not sync the folder. Nor was the name of a node's own folder synced when that was made.

## Fix

`Write` syncs the folder after the rename. `atomicfile.MkdirAll`, which was `disk`'s, makes the nodes' folders too.

## Test

`atomicfile.TestBugAWrittenFileCanGoBackAfterAPowerCut` watches the syncs, and requires that each name was there when its folder was synced. It cuts no power.

## Cost

One more sync for each such file (not measured).

## Second review

`strace` of `tern up` shows the folder synced after each of these renames. But nothing synced the name of etcd's `member` folder, or of its database. A master now does so when etcd has started
(`etcd.TestBugTheNamesOfAMembersDataAreNotSynced`), which is three syncs at each start. No power was cut.

Nor were the names of a new folder of certificates, or of a finished export, synced. They are now, for one more sync each. `e2e.TestBugTheNamesOfCertificatesAndExportsAreNotSynced` watches
both commands with `strace`, and failed for both without the fix.

The test skips without `strace`, so `.ci/run race` installs that.
