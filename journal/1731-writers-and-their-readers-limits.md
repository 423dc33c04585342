# Writers, and the limits of their readers

## Problem

[A catalog row](bugs/3109-b1109-a-catalog-row-cannot-be-read-again.md) and [a point](bugs/3108-b1108-offsets-make-a-point-unrestorable.md) were written that could not be read back.
A decoder's cap guards against bytes from a stranger. On bytes that the cluster has written and checksummed, it can only lose data, unless the writer has the same cap.

## Options

For a format whose writer has no cap, either the writer refuses or the reader's cap goes. A flush or a point must not be refused for what is already there, so the refusal belongs where the growth is asked for.

For retired rule versions there were four ways.

1. **The tablet refuses the change,** as it does a drop. But the table's record has changed by then, and lists of tables wait until every tablet follows.
2. **Fold neighbouring versions into one.** At a fixed horizon a rule is a staircase from rank to timestamp, and two compose. That bounds only versions that have no slices of their own, and running merges name versions by number.
3. **Store each as its difference from the next.** The row stays small, but a read still passes through 2,000 merging iterators.
4. **The master refuses before it changes anything.** It has to read the table's whole rows, which may be a million. So it does that at every 16th change, by a count in the record.

## Choice

The fourth, with versions that keep only rules, and a reader without a practical cap. All formats are now held so:

| format | the reader's limit | what holds the writer | test |
| --- | --- | --- | --- |
| a tablet's contents | 4 GiB; 32 levels | rule versions, drops and a rule's depth are refused | `TestBugContentsThatWereWrittenCannotBeRead`, `TestTheDeepestRuleIsReadBack` |
| a catalog row | a cell of 100 MiB | the catalog refuses it (new) | `TestARowThatIsLargerThanACellIsRefused` |
| a table's record | 1,400 KiB in etcd | the limits on families, history and offsets | `TestTheLargestRecordOfATableFitsIntoEtcd` |
| a founding's record | the same | [packed](bugs/3210-b1210-a-large-founding-does-not-fit-its-record.md) (new) | `TestBugTheTablesOfALargeFoundingDoNotFitIntoItsRecord` |
| a drop's record | 64 MiB; a million ranges | only the client did; now the master too | `TestTheRowsOfTheLargestDropAreReadBack` |
| saved records | [none now](bugs/3211-b1211-large-saved-records-are-called-damaged.md) | etcd's quota | `TestBugLargeSavedRecordsAreCalledDamaged` |
| a point | 1 GiB; a million in a list | the room for tables, and for offsets (new) | `TestTheLargestPointIsReadBack` |

These were only read, and nothing was found:

- A log's writer refuses a record beyond its reader's 319 MiB, and a transaction a block beyond its reader's. An off-site chunk is 16 MiB and one such record.
- A part lists one server's tablets, of which a million would take 8 GB.
- A copy of a backup refuses a manifest beyond its reader's 1 GiB, and a piece is two answers and one block.
- etcd's other records are refused whole if they are too large, and their JSON has no cap. Held rows and the bucket's garbage are stored in parts, and a stream's cuts are shortened.
- Labels, bookmarks and the trailers of files have no lists that grow.

## Wrong guesses

- That old rows should be slimmed as they are decoded. It would spare some commits 100 MB of encoding, but what is read would no longer be what was stored. The first merge ends that state.
- That the row's decoder had the limits of `codec`. Contents decode themselves, with the library's defaults, which allow an eighth as many elements.
