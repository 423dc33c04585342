# B248: One special space turned a text's letters into hex

## How it showed

An independent test of files found it. With a no-break space, a joiner or a line break in a value, every output escaped all its letters beyond ASCII.

## Cause

A value counted as text only if every character was printable.

## Fix

Valid UTF-8 is text unless it has a control character that no text has. Its spaces and joiners stay. Only line breaks, and the characters that steer a terminal or the direction of writing, are escaped.

## Test

`keys.TestBugTheLettersOfATextStayLetters`.

## Cost

Such values are spelt otherwise in output. They stand for the same bytes.
