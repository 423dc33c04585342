# What a second reader found

## Problem
The lane, the server, the master, the catalog and the replay ran, but had no tests. Somebody who had not written them read
them against the rules, and then wrote the tests.

## Options
Test each package against fakes, or test whole clusters through the public client. These packages are nearly all ordering
between nodes, which a fake would only repeat. A whole cluster in one process is cheap enough: all the tests in
`internal/clustertest` took 15 s on 8 busy cores, and 56 s under the race detector with the largest cut to a quarter.

## Choice
Whole clusters, with budgets so small that flushes, compaction, trimming and collection never rest. To see that the tests can
fail, four safeguards were taken out: the confirmation of reads, the pins on files being read, the row locks' hold on plain
writes, and the clock in a tablet's row. Each was caught by the test meant for it.

The faults, all found by reading. All but the last have a test.
- A buffer counted the pieces into which splits had divided it. After 64 splits with no flush the count wrapped to zero, and
  the server divided by it.
- An incarnation that had just ended could tell the collector that it was done with a file whose commit might still land.
- An heir waited for ever for the log of a dropped table, which the collector is free to delete.
- The bounds of a range to drop, and the parts of an expiry rule, had no limit, though both are stored in catalog rows.
- The catalog stored any bytes under any key, and a request to open a tablet with impossible eras made the server panic.
- The status read a server's report before checking that there was one.

## Wrong guesses
A catalog key is 8 bytes longer than the longest row key, so a cut at such a key was expected to break something. It did not.
