# B660: one device's rows lay under another's prefix, by most separators

## How it showed

By `{device}/{seq:6}`, the rows of `bus/7` came under `bus/`, so `tern latest T bus/` gave the wrong device's reading. The import exited with 0.

## Cause

[B347](2347-b347-ordinary-names-refused.md) had exempted the signs `- _ . : /` and the space, and every value that is not text. Three more ways round the check were found by writing down the property:

- With a separator such as `\x00`, a name that has it is no text, and so was exempt.
- A number in the last field was padded before the check, so by `{a}#{n}.x` the row of `1.5` lay under that of `1`.
- `{device}{time}` has no separator at all, so `bus1` is a prefix of `bus10`.

## Fix

The exemptions are deleted. The check looks at the bytes that go into the key. A plain field with nothing between it and the next is refused with the template.
`{device:text}` asks for such keys, as the manual already said. Imports and both bridges share this code.

## Test

`mapping.TestNoRecordLiesUnderAnothersPrefix` draws 3,000 templates, and cuts each key after each separator. Without the fix it failed at once. `mapping.TestBugNoNameRunsIntoAnothersPrefix` has the named cases.
`TestBugOrdinaryNamesAndBinaryKeysMayContainTheSeparatorBeforeATime` asserted the exemptions, and is deleted.

## Cost

B347's complaint is back, by decision: `{device}-{time}` refuses `truck-7`, and `{@key}#{time}` a binary key with the byte of `#`. They need `:text`, which gives the same keys unless names have spaces around them.
