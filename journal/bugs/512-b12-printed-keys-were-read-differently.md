# B12: keys were printed in a form that the command line read differently

## How it showed

`tern check` named the keys of a lost file as `["\x00\x05", "\x00\n")`. Typed into `drop-rows`, as the documents say, the end became the bytes 00 5c 6e, and 83 sound rows went too.

## Cause

Messages used Go's quoting, and cut keys at 64 characters without a sign. The command line knows only `\xNN`, and takes any other backslash literally.

## Fix

Every message prints a row key whole with `keys.Quote`, which also escapes what a shell would act on between quotation marks. Output without quotation marks uses `keys.Bare`, which escapes
spaces that cannot be seen, and an `=` in a qualifier is escaped. `tern tablets --json` has each bound in that form beside the hex. A range refuses `(first)` and `(last)`, which `tern tablets` prints for open ends.
`drop-rows` refuses a backslash that does not begin `\xNN`, since a master of an earlier version still prints those. The console's list of events still shows only the first 128 bytes of a key, followed by `…`.

## Test

`named-keys-drop-other-rows.sh`, `TestPrintedKeysCanBeTypedBackIn` and `TestKeysInMessagesAndColumnsCanBeTyped`.

## Cost

A message can be up to 16 KiB longer. No stored format or protocol changes.

## Second review

A search of the code found no key in Go's quoting outside the benchmarks. An open bound is printed as `""`, which `drop-rows` refuses with what to do, so it cannot drop other rows.
An event showed the first 128 bytes of a key as if they were all of it. A cut key now ends in `…` (`TestOnlyMarkedLinesAreEventsWhateverTheLevel`).

Ten keys with control bytes, spaces, quotation marks, a backslash, a leading dash, broken UTF-8 and the text `(first)` were made bounds of tablets. Each that `tern tablets --json` printed was found by `get`. It held.
