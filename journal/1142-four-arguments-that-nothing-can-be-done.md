# Four arguments that nothing can be done

## Problem

A review argued that no system can avoid B245, the HTTP half of B352, B573's lateness and B438. A second reader tried to refute each. The attempts below are reasoned, unless they give a number.

## Options

### B245: a second header of new words is stored as a row

The argument: a line of data has the same bytes.

- **Ask for a flag, as for `\x` (B376).** There two conventions are both in use for one spelling, and few fields have it. Here every line of every file of words would be in doubt, and the flag would be given blindly, after which the header is stored all the same.
- **Use the file's frame.** A byte order mark already gives a joined file away. A new gzip member would too, but bgzip and log rotation begin members anywhere. `cat` leaves no trace.
- **Compare with the table's columns.** That finds old names, and the names in question are new.

It stands. RFC 4180 has one header.

### B352: a cut answer in CSV parses

The argument: CSV that is cut at a line's end is the whole answer of a smaller table.

- **Quote every value, and write a quotation mark as `\x22`.** Only the cut just after the last comma would then give a false value, an empty one. Python's reader takes an open quote at the end without a word, so most users would gain nothing.
- **Add a sixth, empty column, or put the value first.** That ends cut values for strict readers, breaks every program that reads the five, and leaves the cut at a line's end.
- **End with a count, or compress.** A program that ignores its client's error ignores those too. A count at the start needs the whole answer first.
- **Hold back the last bytes, as JSON Lines does.** That covers the server's death, and not the network, which cuts where it likes.

It stands for other programs. One part fell: Tern's own import can know its own header, for a series as well as an export, and now refuses a cut line under either.

### B573: cells expire late while etcd is slow

The argument: a slow message looks like a paused server, so a cell must sometimes expire late, or else early.

- **Hide a cell by the server's own clock.** After a crash and a clock that is set back it would return, which is a wrong answer. A late expiry is not.
- **Treat clients' timestamps apart, since no pause of a server affects them.** A cell does not say who stamped it, and the time that hides it must still be durable first.
- **Let a read wait until the doubt has ended.** That only turns the lateness into a longer stall, and the pause may be real.
- **Publish the time through the storage nodes.** That would shorten it for a slow etcd, and move it to slow storage nodes.

It stands. In the simulation the oldest cell was 1.15 s overdue under a slow etcd, and 0.75 s afterwards. The 7 s were seen with real disks. The wait of a read is another matter: it breaks the limit of one second, and stays a known issue as a stall.

### B438: a confirmed upgrade brings back an overwritten value

The argument: version 1 deleted the newer file, and kept no record of its keys.

- **Find the value in a log.** The log was trimmed once the file existed.
- **Find it in a backup.** Only if one happens to hold that file, and a restore already gives it then.
- **Fail reads of each doubtful cell, and not answer.** That loses nothing and says nothing wrong, but every cell that version 1 hid is doubtful, and only a person can end the doubt. It is the present wait, cell by cell, and the person knows no more.

It stands.

## Choice

All four are limits in `guarantees.md`, each with a test that asserts the outcome.

| the expected failure | is now |
| --- | --- |
| `transfer.TestBugASecondHeaderOverWordsBecomesARow` | `TestALineOfNewWordsOverWordsIsData` |
| `httpapi.TestBugCSVThatIsCutWithinAPieceParses` | `TestHTTPShowsEveryCutOfAnAnswerInCSV` |
| `sim.TestBugAConfirmedUpgradeBringsBackAnOverwrittenValue` | `TestAConfirmedUpgradeFromVersion1GivesTheValueThatItsFilesHave` |
| `sim.TestBugReadsOfDueCellsWaitWhileEtcdIsSlow` | the same, for the stall. `TestUnderASlowEtcdCellsExpireLateButNeverEarly` has the lateness. |

## Wrong guesses

That B376's cure, a flag in place of a guess, would carry over to B245. It works only where the doubtful input is rare and can be named.
