# B15: Patterns with branches that begin alike missed rows, or found wrong ones

## How it showed
`E\d+|[Ee]rror` did not match `error`, and `[Ee]rror|E\d+` matched `e42`: in filters, and in the predicates of conditional writes.

## Cause
`rsc.io/binaryregexp` is a fork of Go's regexp from 2019. When it factors branches, it takes `E` and `[Ee]` for the same. Go has since mended that.

## Fix
Filters use Go's own regexp. Each byte of the pattern and of the subject is given to it as the code point of the same number. A subject
that is all ASCII is passed as it is, and any other through a `RuneReader`. Go lacks `\C`, so that is replaced first, by a spelling that is an error within a class.

## Test
`TestBugPatternBranchesLoseCase`. `FuzzPatternAgreesWithGo` compares any pattern with Go's reading of it on UTF-8. `FuzzRandomPatternsAgreeWithGo` builds
patterns with `\C` and high bytes, and gives the judge each branch in a group, which no parser factors. The seeds of both fail with the old library.

## Cost
A subject with a byte above 127 cannot use the regexp's backtracker or its search for a prefix, and so may be slower: not measured. Groups nested over 1,000 deep are refused.

## Second review
Both fuzzers ran for 25 s and found nothing: 126,617 patterns, and 94 series of random ones. Their seeds, one of which was cut from 2,000 patterns to 400, still fail with the old library. Google's suites pass.
