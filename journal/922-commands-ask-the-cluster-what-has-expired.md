# Commands ask the cluster what has expired

## Problem

[B181](bugs/681-b181-commands-judge-expiry-by-their-own-clock.md): `put`, `add`, `import` and the bridges judged expiry by their own clock.

## Options

- **The server refuses an expired cell.** Bigtable takes one, so programs would break.
- **A new call.** It needs a right of its own, and a cluster of version 3 refuses it only after every node has been tried.
- **A flag in `describe`.**

## Choice

The flag. The answer has a cutoff for each family, and `Client.ExpiredBefore` returns those. A node of version 3 ignores the flag, and the client then goes by its clock, as before.
An import or a bridge asks every 10 s, and adds the time that has passed since, up to 20 s.

`TestBugCommandsTakeCellsThatTheClusterKeepsForExpired` is now `TestCommandsTakeNoCellThatTheClusterKeepsForExpired`, unchanged.

## Wrong guesses

That one horizon for a table would do. Each age limit has a lag of its own.
