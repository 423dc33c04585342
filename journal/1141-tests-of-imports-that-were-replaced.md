# Tests of imports that were replaced

## Problem

These tests asserted the guess at `\x` (B376), the exemptions for separators (B660), or were expected to fail.

## Options

To keep the guesses, or to replace their tests with stricter ones.

## Choice

| deleted or renamed | now |
| --- | --- |
| `transfer.TestBugAPathIsNotImportedAsAByte`, `TestBugAPathInAnExportsLayoutIsImportedAsAByte`, `TestBugAPathThatIsSpeltLikeLatin1IsImportedAsBytes` | `TestBugNoEscapeIsGuessed`. Every `\x` is refused, so the lists of likely paths have no subject. |
| `TestBugAnExportThatDoesNotVouchNeedsNoFlagForLatin1OrBinary`, `TestBytesAsScriptsWriteThemNeedNoFlag` | They asserted the guess. `TestBugNoEscapeIsGuessed` asserts the opposite. |
| `TestAnExportVouchesForAllThatMayBeAPath` | Vouching is gone. `TestAnyBytesComeBackWhileTabletsChange` has the round trip. |
| `TestBugAnExportEscapesNoLetterOrDigitAndNeedsNoFlag`, `TestAnExportOfDoubtfulCellsComesBackWithoutFlags` | The same names less their ends. They give `--escaped`, except for Parquet in the first. |
| `TestBugASecondHeaderOverWordsBecomesARow` | `TestALineOfNewWordsOverWordsIsData`, which asserts the outcome. |
| `mapping.TestBugOrdinaryNamesAndBinaryKeysMayContainTheSeparatorBeforeATime` | It asserted the fault. `TestNoRecordLiesUnderAnothersPrefix` asserts the opposite. |

Other round trips got `--escaped`, and two files in an export's layout got their last line end.

## Wrong guesses

None.
