# The field's words

## Problem

The code spoke of lanes, heirs, bequests and knives. A reader who knew Bigtable or Pebble could not guess them, or search for them.
Records are JSON and messages are CBOR, so a field's Go name is often its key on a disk or on the wire. And over 140 test files were named after bugs.

## Options

| option | for | against |
| --- | --- | --- |
| Replace the text | quick | *held*, *reading*, *life* and *lane* each have several meanings |
| `gopls rename`, a name at a time | knows the types | hundreds of names, and it leaves the prose |
| One pass over the type-checked tree, by rules for each package | 405 files in 20 s, with a list of every exported field that it changed | a program to write, and throw away |

## Choice

The last. [The glossary](../docs/design/glossary.md#earlier-names) has the map. Each renamed field that is encoded by name has a tag with its old one.
RPC method strings, flags, metrics, the public API and the names of tests are as they were. The attribute `heirs` of the log line "recovering tablets" is now `workers`.

Words that are plain English, or that users already type, stay and are in the glossary: *folder*, *vouch*, *horizon*, *pushback*, *slice*, *gate*, *order*.
So do *stamp*, *run* and *merge*, each with two meanings, which the package tells apart.

The tests of bugs moved into the files of their subjects. The suites that start processes now share `testkit.Process`.
Each keeps its own vocabulary of faults above that: `test/accidents` must know Tern only by its command line, and `test/e2e` uses `local.Cluster`.

## Wrong guess

That a test of the mutants' patterns would show every mutant that the renaming had broken. It checks only the text that is replaced. Two replacements no longer compiled, which only building them showed.
