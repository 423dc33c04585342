# A server that keeps stalling is fenced

## Problem

A server that is stopped for 2 s of every 2.1 renews its lease of 5 s, and answers every check within the 2 s that they allow. Its requests waited 2 s for as long as that lasted, and the status showed nothing.
Its tablets should move within 30 s.

## Options

- **The master times its polls.** A slow link or a busy master looks the same.
- **Clients report slow servers.** One distant client could then fence any server.
- **The server runs a fast timer.** That costs wake-ups on 600 idle servers.
- **The server times the master's held poll,** which is nearly always open, and reports by how much it overslept. This was built first: see below.
- **The server sleeps for 700 ms at a time,** and for 50 ms after a stall. This is what it does.

And once it is found:

- **Move its tablets.** That needs flushes and commits from a process with a twentieth of its time, and each step is abandoned after 250 ms.
- **Fence it.** Others do the work, at the price of one recovery.

## Choice

The server times itself, and is fenced once it has stood still for half of 16 s in four spells or more. It joins again, and gets tablets only as a last resort until it has had a steady minute.
If over a tenth of the servers are unsteady, and more than one, the cause is taken to be shared and none is fenced: recoveries would add to an overload.

With three servers and one tablet, on a busy machine, the row was read from another server after 13.0 and 12.6 s (`e2e.TestAServerThatKeepsStallingLosesItsTablets`).

It does not see stalls of under 100 ms, or a machine that is paused with its monotonic clock. A new leader starts with no history.

## Wrong guess

That the simulation could test it. A paused node's timers go on there, so it never oversleeps.

That a poll is nearly always held. The first version passed its test on an idle server, and fired in none of three trials of the promise check under load (seed 516003): twice the lease ran out first, and once nothing happened for 30 s.
The cause is only reasoned. A busy server may not fit a reply and the next poll into 100 ms, and on that crowded machine a second server may have counted as unsteady, which took only a tenth of the window and now takes a quarter.

With its own timer, under load, it fenced a server that stood still for 2 s of every 2.7 after 15.0 s. **For 2 s of every 2.1 it still fired in none of three trials:** the lease ran out first, after 9.4, 16.4 and 21.2 s.
Probably no report gets through in 100 ms, since a poll times out within the stall. A longer timeout after a failed poll is the next thing to try.
