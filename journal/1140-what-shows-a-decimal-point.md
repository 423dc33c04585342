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
