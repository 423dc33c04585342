# A new leader lacks a silent server's pace

## Problem

Cells expired up to 10 s late when the leader changed during a server's silence ([990](990-the-check-of-carried-records-and-the-copy.md)).
The judge's test rig shows it: a server is silent for 5 s, writes and is fenced, and its machine answers 5 s later. A silence is recorded with a failover in between, and not without one.

## Options

- **Keep the silent machine in `recordWitnesses`.** A witness can move the run count forward, and so add age to cells that were stamped since. They would expire early.
- **Hand on only its pace, in a new field.** The run count stands still in an outage of the masters. A machine that ran on could make up for an earlier pause, and so vouch for timestamps that were behind. That needs a guard, and a proof of it.

Both are reasoned, and were not built.

## Choice

Neither. Late expiry loses nothing, so it stays a known issue.

## Wrong guess

That it would take one more condition in `recordWitnesses`.
