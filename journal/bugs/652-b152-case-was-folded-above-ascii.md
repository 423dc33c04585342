# B152: `(?i)` folded bytes above 127

## How it showed

`(?i)café.*` found a value with `e3` in place of `c3`. RE2 in Latin-1 mode does not.

## Cause

Each byte is given to Go's regexp as the code point of that number, and Go folds Latin-1 letters.

## Fix

Where the flag is on, each class, escape and high byte of the pattern is spelt again with the flag off: its ASCII part as Go folds it, and the rest as it was written.

| other way | why not |
| --- | --- |
| Give high bytes code points that have no case | A range such as `[\x7f-\xff]` would then span the Kelvin sign, which folds to `k`, and `\pL` would lose its high bytes. |
| Mend the parsed tree | The parser has folded by then, and `é` cannot be told from `É`. |

## Test

`filter.TestCaseIsIgnoredOnlyInASCII`. Once, outside the suite, 18,339 random patterns of flags, groups, classes and escapes gave the answers of the `google-re2` package on each of 512 subjects.

Two fuzzers had Go's folding for their judge, and so asserted the bug. `FuzzRandomPatternsAgreeWithGo` now spells `(?i:\xe9)` as `\xe9` for it. `FuzzPatternAgreesWithGo` gives a pattern with `(?i)` only its ASCII subjects.

## Cost

A pattern with `(?i)` is parsed once more. One of 20 KB, all classes, took 43 ms to compile on a busy machine, and 1 ms without the flag.
