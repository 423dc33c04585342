# What shows that a file's point is a decimal point

## Problem

`12.600` in a TSV file is 12.6 volts to a logger, and 12,600 km to a German spreadsheet. To store the second as it is gives a wrong series. To refuse the first refuses an ordinary file (B661).

## Options

| rule | the logger's file | what it gets wrong |
| --- | --- | --- |
| Only the column's earlier lines count, as since B345. | refused | nothing |
| Any column's point counts, as from B244 to B345. | taken | `1.250` beside a firmware's `2.1` |
| Another column's long fraction counts, on this line or an earlier one. | taken | `1.250` above a later `980,5` or `987` |
| Look ahead within the chunk in hand. | taken | The same, further down. Where a chunk ends depends on how the input arrives, so a resumed run could differ. |
| Read the whole file first, always. | taken | It doubles the parsing of every file. |
| Read the whole file when the first doubt comes. | taken | see below |

## Choice

The last. The file must have no decimal comma anywhere. Then a sure point anywhere in the column settles it. So does another column's fraction of three or more decimals that cannot be thousands, such as `52.50001` or `0.125`,
unless the doubted column has a whole number: a logger that writes `12.600` also writes `13.000`, and a spreadsheet that writes `1.250` also writes `987`.

`21.5` in another column does not count, since a version looks the same. Nor does `01.2027`. A semicolon is itself the mark of a country with a decimal comma, so those files keep the strict rule, and so do pipes.

What is left is a file with tabs that has coordinates with a point, no comma at all, and a column in which every number has exactly one point between thousands. It uses the point in two senses, and has the logger's bytes.

## Wrong guesses

That any number with "a sure point" is evidence. It only means that the point sets no thousands apart, which is also true of versions and dates.

## Later details, as of cluster version 7

- `1.234` in CSV whose separator is not the comma, or that has had a decimal comma, unless the file shows its decimal point, as below: `--decimal point` to keep it
- with `--decimal comma`, `1.234` or `1.234.567`, unless its column has by then shown decimal commas alone, which makes it `1234`: the file without points between thousands
- `3.56938E+14` in a field of the key: the number in full, which a spreadsheet has rounded, or `{device:text}`
- `bus#7` as the first field of `{device}#{time}`, which would lie among the rows of `bus`: another separator, or `{device:text}` if only times and numbers of fixed width follow

A column shows its decimal point by an earlier number such as `1.5`, if it has had no other mark. A file with tabs or bars and no decimal comma may show it on any line:
in the column or, if that has no whole number, by a fraction such as `52.50001` in another, unless the file has a number such as `1.234.567`. A pipe cannot, since it is read only once.

The rule for separators holds for all of them, and for binary values. So prefer `#` to a sign that names have, such as `-` or `/`. A field with no separator after it needs `:text` too, unless it is the last.

Since [B1290](bugs/3290-b1290-a-latitude-settled-an-odometers-point.md), another column settles nothing.
