# What the users' manual leaves out

## Problem

The index, `docs/using` and `docs/operating` had 37,439 words. Each fixed bug had added a sentence, so a page gave its exceptions the same weight as its subject.
`limits.md` had 100 numbers, and did not say how large a key or a cell may be: that was in a list of differences from Bigtable. A third of `cli.md` repeated `--help`.

## Options

| option | verdict |
| --- | --- |
| Shorten each sentence. | No. The sentences were already too dense, and the count lay in the number of facts. |
| Move the details to `docs/design`. | No. That saves nothing, and the design pages or the code's constants have them already. |
| Generate a reference from `--help`. | No. It is a second copy, and whoever has the program has the help. |
| Keep a fact only if a user can act on it, or if it bounds a promise. | Chosen. It leaves about 26,700 words. |

## Choice

These went, and are now only in the code, in `--help` or in the journal:

- the tables of commands and flags in `cli.md`;
- the balancer's thresholds, the gateway's rules for stalled callers, the client's batching delays, and the divisions of the HTTP API's memory;
- the examples of `tern top` and `tern inspect`, and the table of kinds of events;
- the upgrade cases of versions before 0.1.0, which the changelog has;
- the history of the sizing model's errors, which is now one bound.

Every step of a runbook, every command that a test runs, every metric's name and every limit on a promise was meant to stay. The pages were compared with [the list of promises](../docs/developing/promises.md) afterwards.
That found six clauses which the cut had dropped, such as that no read waits for the clocks, and they were put back. Do that comparison after any large cut.

## Wrong guess

We expected the pages to be out of date, since the write path, overload and failure detection had been replaced. They were nearly all true, because each change had mended its sentences.
A check against the constants and against local clusters found only these:

- A frozen leader is replaced after 1.2 s, where `masters.md` said 2.
- `tern instance` prints its help. The JSON that was shown for it is that of `tern instance list`.
- Several commands print a line of JSON for each item, and not only `scan`.
- `Table.Write` also returns a refusal with `RetryAfter` when the disks are full, and not only under pushback.
- "Calls are not audited" overlooked the record of drops.
- The runbook for the loss of a site did not mention failing over to a second one.
