# B733: text passed for a decimal point, and some commas were overlooked

## How it showed

A check of the fix of [B661](2661-b661-a-tsv-file-with-three-decimals-was-refused.md) found eight European files with tabs whose `12.600` km were stored as written, six of them with no message. Before that fix they were refused.

- The only "decimal point" was in a telephone number `030-1234.567`, a range `500-1.000`, or a period `001.2027`.
- Beside a latitude, the file had `12.600.000` in another column, `40,5 l` or `€ 1.200,50`, or a decimal comma in a short line or under a second header.

## Cause

A sign was allowed anywhere in a number. The survey saw only the commas of plain numbers in lines that parsed.

## Fix

A sign may only begin a number, and a month may have three digits. The survey looks for decimal commas in the raw lines, and allows a unit. A number such as `1.234.567` anywhere keeps another column's fraction from counting.

## Test

`transfer.TestBugOnlyANumberShowsADecimalPointAndAnyDecimalCommaCounts`, whose eight files were stored without the fix. Lists and pairs of coordinates are not taken for commas.

## Cost

A logger's file with a firmware such as `1.234.567` needs `--decimal point`.
