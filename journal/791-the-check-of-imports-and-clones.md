# The check of imports and clones

A reader who wrote none of it went through B11, B144, B153, B155 and B161 to B164, and closed the gaps that [644](bugs/644-b144-an-import-stored-what-its-file-did-not-say.md) and [750](750-a-week-after-a-reboot.md) name.

## B11: a server that the original started later

A hold kept only the files of incarnations from before the boot. An original that goes on gives out later ones, the same as its clone's, and the clone deleted their files at once.

| option | |
| --- | --- |
| A server marks the bucket before its first upload | Many writers of one mark, and a late one puts an older mark back. |
| Keep the files of writers that the registry does not know | The two clusters give out the same IDs. |
| Free only a file whose Seq is near what its writer has told this leader | Chosen. A server begins at a random one of 2^48, and near is within 2^28. |

So a file of the original passes for the clone's once in half a million, if their writers also have one ID. The leader keeps those Seqs in memory. So garbage of a server that stopped before a change of leader waits for the hold's end.
Test: `clustertest.TestACloneKeepsTheFilesOfServersThatItsOriginalStartedLater`.

## B11: a cluster that reboots every week

Each reboot began the week again for all older files, so garbage stayed for ever. But what was garbage before a boot is garbage to an original that the boot left behind too, and need only wait for the hold under which it was found.
The key `due` lists such files, with the count of held time at which that hold would end. There is one list at a time, so a file waits for at most two holds. The list has the 8,192 largest, since it is one value in etcd.
A cluster that reboots whole every week and holds more garbage files than that still needs a claim now and then, and its status shows the bytes.
Test: `clustertest.TestGarbageGoesThoughTheMasterRebootsDuringEachHold`, which also requires that a file in use at the last boot stays.

## B11: the limit stands

The claim is that a clone with a silent original cannot be told from the original going on. These attempts to tell them apart failed.

| attempt | why it fails |
| --- | --- |
| A hypervisor's generation ID, the machine's UUID, a TPM's counter | Each tells some clones. One with its memory on a hypervisor that changes none has them all. |
| A conditional write or a lease in the bucket | The silent original makes no request, so the bucket answers the same. |
| The store's clock shows a gap | So it does after a pause or a power cut. |
| Running clients or servers remember the original | A clone has its own, or none is running. |
| Move garbage aside, or use the bucket's versions | That is a longer delay. The original can stay silent for longer. |
| Hold after every restart, and not only a reboot | It would cover folders that are put back under a running kernel, and not a clone of memory. Every restart of a lone master would cost a week's garbage. |

The seven days, and what begins them, are a choice. That some clone deletes is not, as long as deleted rows must leave the bucket with no person.

## B144

- `C:\x01` and `..\x01.log` were stored with a byte, and are now bad lines, except in a line like an export's.
- A second header without `key` was a row or one bad line, and the columns under it were swapped. It is now known by its other fields. A first draft took `user:ann,user:bob` for a header in a table with the family `user`.
  `TestValuesThatAreALittleLikeNamesAreNoHeader` has such false alarms. A header that shares no word with the first or with the table is data to any reader.
- `bin\x86` in a line like an export's, and `logs\x01`, are a limit. Take an export of that byte, or a script that follows the manual's `truck-7\x00`; and a script that means the path. The files are the same, and the first must keep working.
  A bare backslash in another line proves nothing, since the manual allows one. An export could mark itself, but earlier exports do not. `TestAPathThatIsAlsoTheUsualSpellingOfAByteIsTheByteUnlessLiteral` asserts the outcome.
- Resuming held. `TestAnImportWithRepeatedKeysResumesToWhatOneRunStores` breaks an import off seven times, loses the progress of three runs, and compares cells and counts with those of one run, with timestamps and without.
  It fails if a run forgets the lines that it passes over.

## Replaced tests

`TestACloneThatBootsKeepsTheOriginalsFiles` has the steps of the expected failure, requires every file, and adds a restart. The three edited tests of imports require as much as before about what is stored.
The edit of `TestImportAndExportResume` shows a cost: an escape that only hex digits follow, such as `\x0012`, needs `--escaped` outside an export's layouts.

## What held

B153, B155 and B161 to B164 were read, and nothing was found. The steps for changing the authority raise no false alarm, by reading. The scripts that showed B163 and B164 now pass, against S3 servers of their own.
The race detector found nothing in the tests of imports, certificates, the bucket and its holds. The simulation's tests of the collector pass, but have no bucket. So do the scripts of `test/bugs` that import.
Each new test of a fix failed with that fix taken out. Nothing here ran under a fleet's load, with an outside etcd, or across a real reboot.
