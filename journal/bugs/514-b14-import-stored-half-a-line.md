# B14: a piped import stored half a line

## How it showed

Ctrl-C on `producer | tern import` stored `123` for `123456`, and exited with 0, in 11 runs of 100. A producer that died in the middle of a line did so always.

## Cause

The end of a pipe was taken for the end of the last line. Only an interrupt that had already arrived prevented that, and the signal can end the producer first.

## Fix

From anything but a regular file, a last line without its line end is never stored. The import names it, keeps its progress file, and exits with 1.
At the end of a pipe it also waits 0.2 s for a signal, so that an import which was interrupted just at a line end does not pass for complete.

## Test

`import-ctrl-c-race.sh`, `TestALastLineWithoutItsEndIsNotTakenFromAPipe` and `TestTheEndOfAPipeIsNotBelievedIfASignalFollows`.

## Cost

A piped import ends 0.2 s later. A producer must end its last line.

## Second review

Pipes were ended inside a quoted field, after a line end within one, between CR and LF, in the header and in a JSON line. None stored anything, and each exited with 1. A redirected file without its last line end is still taken.

`import-ctrl-c-race.sh` fails on 7b6468c. The fix held against a quoted field that is left open, JSON Lines, and a pipe that is named as a file.
