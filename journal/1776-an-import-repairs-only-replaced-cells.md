# An import repairs only the cells that were replaced

## Problem

Of several files the later wins. A file that is mended is written after the later ones, so those were written again if their bounds overlapped its own. Nearly all files of one period overlap.
That undid every delete and correction of their rows since the first run ([B1256](bugs/3256-b1256-a-resumed-import-of-files-brought-dropped-rows-back.md)), though most had no cell in common with the mended file.

## Options

Only the last was built.

| option | why not |
| --- | --- |
| The mended file writes only absent cells | It must win over the files before it, and over its own first text. |
| The mended file leaves out the cells that later files have | It keeps no state. But each mended file must read all later ones first, and where the import chooses timestamps it would lose an older version. |
| Write again the *rows* that the mended file has | Files that give one reading different columns would undo each other's corrections. |
| Find the mended file's cells by reading it again | Wrong if it is changed twice, with a run between that stopped before the later files. |
| The mended file lists each cell before it writes that | Chosen. |

## Choice

A file lists its cells only if an earlier run has written some of a later file, so a first run costs nothing. The list is synced before the write, and lasts until the whole import ends.
A later file whose bounds overlap is read again in a pass of its own, and writes the cells that are listed for a later run than its own. The mended file has just written those, so nothing else is undone.

The pass keeps no progress: if it is cut short, it begins again. A file that was under way is first finished, and then repaired. That took away the rule that set a file's progress back to its start.
The lists are looked up in a hash table in a mapped temporary file, since a mended file may have more cells than there is memory.

It costs 16 bytes a cell on disk, 32 more in `TMPDIR`, and a sync for each 256 KiB of the mended file. Later files are still read again, but write almost nothing.
A later file that cannot be finished is not repaired until it is. It is reported as failed meanwhile.

## Wrong guesses

- That the narrower write could go on using the file's progress. If the file changed after a kill, the pass would have left out new lines without a word.
- That a file's bounds are those of its present text. What an earlier text wrote is still in the table, so the bounds now only grow.
- That one number says which runs a file has won over. When a cell is written and when its timestamp was reserved are two things, for both files (B1292, B1294, B1298). The first model mended files but never broke them, and missed all three.
- That a file which loses no cell need not be named after a drop (B1293).
