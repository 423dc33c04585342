# A second opinion on `tern check`

## Problem

The chaos run damages one disk, waits for `tern check`, and damages the next. Every such run passed. But `tern check` is part
of what is being tested, so we compared the stores' files after four runs. All 349 sorted files had three equal copies. One log
segment did not: two of its copies had each had a bit flipped, five seconds apart, with `tern check` passing after both, and
one was still bad when the cluster had stopped.

It takes no chaos to repeat: write a few rows, flip a bit in one copy of the open segment, and `tern check` says that all is
well. No row was lost in either case, but the command promised right checksums on every copy.

## Options

- Read the formats and verify the checksums in the test. That is a second implementation to keep up.
- Compare the copies. It needs only the rule that all have the same bytes at the same offsets.

## Choice

Compare them, once `tern check` has passed, as far as both go. A copy may rightly be longer than its segment, so a copy that
is too short still escapes this.

## Wrong guesses

That a passing `tern check` meant that the damage was gone, and the next disk could be harmed without a double fault.
